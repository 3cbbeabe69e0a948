#include "netcdf/input/record_selection.h"

#include <algorithm>
#include <cmath>
#include <map>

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

Result<std::vector<FileRange>> list_files(const OceanField& field) {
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
      const Result<RecordTimes> times = file.source.read_record_times(file.options, 0, 1);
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

// Accumulations cover their bounds if those adjoin, which cdo's do not, and otherwise the hour of
// an hourly series. A longer spacing may be a selection of hours.
double get_record_period_s(const RecordCentres& centres, size_t index) {
  const auto round_to_seconds = [](double days) { return std::round(days * kSecondsPerDay); };
  const RecordCentre& record = centres.records[index];
  if (record.width_days == 0) return round_to_seconds(centres.spacing_days) == 3600 ? 3600 : 0;
  for (const size_t other_index : {index - 1, index + 1}) {
    if (other_index >= centres.records.size()) continue;
    const RecordCentre& other = centres.records[other_index];
    const double distance_days = std::abs(other.day_number - record.day_number);
    if (round_to_seconds(distance_days - (record.width_days + other.width_days) / 2) == 0) {
      return round_to_seconds(record.width_days);
    }
  }
  return 0;
}

// A wildcard asks for a series, so one dated record is what remains if the other files are absent.
bool accepts_steady_record(const InputOptions& options) {
  return options.repeat.value_or(!options.has_wildcards() || options.time_indexes);
}

}  // namespace

std::string format_record(const SelectedRecord& record) {
  return fmt::format("record {}{} of {}", record.index,
                     record.date.empty() ? "" : " (" + record.date + ")", record.path.string());
}

Result<std::vector<SelectedRecord>> select_records(const OceanField& field) {
  const Result<std::vector<FileRange>> files = list_files(field);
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
  if (!field.type.can_vary_in_time || (!has_dates && records.size() == ranges->size()) ||
      (records.size() == 1 && accepts_steady_record(field.options))) {
    return records;
  }

  std::vector<RecordTimes> parts;
  bool has_accumulations = false;
  for (const FileRange& range : *ranges) {
    RETURN_IF_ERROR(visit_file(field, range.path, [&](const OceanField& file) -> Result<void> {
      Result<RecordTimes> part =
          file.source.read_record_times(file.options, range.first_index, range.record_count);
      RETURN_IF_ERROR(part);
      parts.push_back(*std::move(part));
      has_accumulations |= is_accumulated(file.source.get_variable(), file.options);
      return {};
    }));
  }
  RecordTimes times = concatenate_times(parts);
  times.first_date = files->front().first_date.value_or(times.first_date);
  times.max_file_record_count = count_series_records(*files);
  const Result<RecordCentres> centres = locate_record_centres(times, field.options);
  RETURN_IF_ERROR(centres);
  for (size_t index = 0; index < records.size(); ++index) {
    records[index].date = format_date(times.calendar.get_date(centres->records[index].day_number));
    records[index].has_bounds = centres->records[index].width_days > 0;
    if (has_accumulations) records[index].period_s = get_record_period_s(*centres, index);
  }
  if (centres->spacing_days == 0) {
    if (accepts_steady_record(field.options) ||
        field.options.repeat.value_or(centres->is_climatology))
      return records;
    return make_error(ErrorCode::kInvalidArgument,
                      "the only record lies at {}; expected records that cover the run: add them "
                      "to `path`, or set repeat = true to apply this one at all times",
                      records[0].date);
  }
  const Result<Axis> axis = make_record_axis(*centres, field.options);
  RETURN_IF_ERROR(axis);
  std::vector<SelectedRecord> sorted_records;
  for (size_t index = 0; index < axis->coordinates.size(); ++index) {
    sorted_records.push_back(records[axis->file_indexes[index]]);
    sorted_records.back().time = axis->coordinates[index];
  }
  return sorted_records;
}

}  // namespace parareal::netcdf
