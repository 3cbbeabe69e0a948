#include "netcdf/ocean/record_selection.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "netcdf/file/text.h"
#include "netcdf/time/stamp_checks.h"
#include "netcdf/time/time_axis.h"

namespace parareal::netcdf {
namespace {

// Consecutive records of one file.
struct FileRange {
  std::filesystem::path path;
  size_t first_index;
  size_t record_count;
  // The file's first stamp, if it has one and the input has several files.
  std::optional<Date> first_date = {};
};

InputResult<std::vector<FileRange>> list_files(const OceanField& field) {
  const std::vector<std::filesystem::path>& paths = field.options.matched_paths;
  if (paths.size() > 1 && !field.type.can_vary_in_time) {
    return make_error(ErrorCode::kInvalidArgument, "the path matches {} files; expected 1",
                      paths.size());
  }
  std::vector<FileRange> files;
  for (const std::filesystem::path& path : paths) {
    RETURN_IF_ERROR(visit_file(field, path, [&](const OceanField& file) -> Result<void> {
      files.push_back({path, 0, std::max<size_t>(file.source.get_length(kTime), 1)});
      if (paths.size() == 1 || (field.type.is_on_edges && !file.source.has_time_coordinate()))
        return {};
      const Result<RecordTimes> times = file.source.read_record_times(0, 1);
      RETURN_IF_ERROR(times);
      files.back().first_date = times->first_date;
      return {};
    }));
  }
  std::ranges::stable_sort(files, {}, [](const FileRange& file) {
    const Date date = file.first_date.value_or(Date());
    return std::tuple(date.year, date.month, date.day, date.time_of_day_s);
  });
  return files;
}

Result<std::vector<FileRange>> select_ranges(const OceanField& field,
                                             const std::vector<FileRange>& files) {
  size_t length = 0;
  for (const FileRange& file : files) length += file.record_count;
  const Interval indexes =
      field.options.time_indexes.value_or(Interval{0, static_cast<double>(length - 1)});
  const auto first_index = static_cast<size_t>(indexes.first);
  const auto last_index = static_cast<size_t>(indexes.last);
  if (last_index >= length) {
    return make_error(ErrorCode::kInvalidArgument, "time_index={}; expected 0 to {}", last_index,
                      length - 1);
  }
  if (last_index > first_index && !field.type.can_vary_in_time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} time records; expected one: select it with time_index = 0 to {}",
                      last_index - first_index + 1, length - 1);
  }
  std::vector<FileRange> ranges;
  size_t offset = 0;
  for (const FileRange& file : files) {
    const size_t begin = std::max(first_index, offset);
    const size_t end = std::min(last_index + 1, offset + file.record_count);
    if (begin < end) ranges.push_back({file.path, begin - offset, end - begin});
    offset += file.record_count;
  }
  return ranges;
}

// Files with the same first date are copies, or hold different edges.
size_t count_series_records(const std::vector<FileRange>& files) {
  std::map<std::string, size_t> counts_by_date;
  for (const FileRange& file : files) {
    size_t& count = counts_by_date[format_date(file.first_date.value_or(Date()))];
    count = std::max(count, file.record_count);
  }
  size_t record_count = 0;
  for (const auto& [date, count] : counts_by_date) record_count += count;
  return record_count;
}

// A wildcard asks for a series, so one dated record is what remains if the other files are absent.
bool accepts_steady_record(const InputOptions& options) {
  return options.repeat.value_or(!options.has_wildcards() || options.time_indexes);
}

// `records` are those of `times`.
InputResult<InputPlan> date_records(const std::vector<SelectedRecord>& records,
                                    const RecordTimes& times, const InputOptions& options) {
  const InputResult<Repetition> repetition = decide_repetition(times, options);
  RETURN_IF_ERROR(repetition);
  RETURN_IF_ERROR(check_averaged_stamps(times, repetition->is_annual));
  const InputResult<RecordCentres> centres = locate_record_centres(times, options);
  RETURN_IF_ERROR(centres);
  const InputResult<Axis> axis = make_record_axis(*centres, repetition->is_annual, options);
  RETURN_IF_ERROR(axis);
  InputPlan plan{{}, times.calendar};
  plan.decisions["time"] = {"a record lies at " + centres->decision.reading,
                            centres->decision.source};
  plan.decisions["repetition"] = {repetition->is_annual ? "every year" : "none",
                                  repetition->source};
  for (const size_t index : axis->file_indexes) {
    SelectedRecord record = records[index];
    record.time = axis->coordinates[plan.records.size()];
    record.stamp = times.records[index].stamp;
    record.centre = centres->records[index];
    record.date = format_date(times.calendar.get_date(record.centre.day_number));
    plan.records.push_back(std::move(record));
  }
  return plan;
}

}  // namespace

std::string format_record(const SelectedRecord& record) {
  return fmt::format("record {}{} of {}", record.index,
                     record.date.empty() ? "" : " (" + record.date + ")", record.path.string());
}

InputResult<InputPlan> select_records(const OceanField& field) {
  const InputResult<std::vector<FileRange>> files = list_files(field);
  RETURN_IF_ERROR(files);
  const Result<std::vector<FileRange>> ranges = select_ranges(field, *files);
  RETURN_IF_ERROR(ranges);
  std::vector<SelectedRecord> records;
  for (const FileRange& range : *ranges) {
    for (size_t offset = 0; offset < range.record_count; ++offset) {
      records.push_back({range.path, range.first_index + offset, 0.5});
    }
  }
  const bool has_dates =
      field.source.has_time_coordinate() || std::ranges::any_of(*files, [](const FileRange& file) {
        return file.first_date.has_value();
      });
  // Those of ERA5 also give a steady flux its period and sign.
  if (const InputOptions& options = field.options;
      field.type.can_vary_in_time && !has_dates && records.size() == ranges->size() &&
      options.time_reading &&
      !contains_any(normalize_spelling(options.key_sources.at("time_stamp")), {"era5"})) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} has no effect, because the variable has no time coordinate and is "
                      "steady; expected a variable with one, or no such key",
                      options.key_sources.at("time_stamp"));
  }
  if (!field.type.can_vary_in_time || (!has_dates && records.size() == ranges->size()) ||
      (records.size() == 1 && accepts_steady_record(field.options))) {
    return InputPlan{records};
  }

  std::vector<RecordTimes> parts;

  for (const FileRange& range : *ranges) {
    RETURN_IF_ERROR(visit_file(field, range.path, [&](const OceanField& file) -> Result<void> {
      Result<RecordTimes> part =
          file.source.read_record_times(range.first_index, range.record_count);
      RETURN_IF_ERROR(part);
      parts.push_back(*std::move(part));
      return {};
    }));
  }
  RecordTimes times = concatenate_times(parts);
  times.first_date = files->front().first_date.value_or(times.first_date);
  times.max_file_record_count = count_series_records(*files);
  if (list_stamps(times).size() > 1) return date_records(records, times, field.options);
  if (accepts_steady_record(field.options) ||
      field.options.repeat.value_or(!times.climatology_source.empty()))
    return InputPlan{records};
  return InputError(
      make_error(ErrorCode::kInvalidArgument,
                 "the only record has the stamp {}; expected records that cover the run",
                 format_day_number(times.calendar, times.records[0].stamp)),
      {field.options.make_choice("repeat", "true", "the record applies at all times")},
      "Otherwise add the absent records to `path`.");
}

}  // namespace parareal::netcdf
