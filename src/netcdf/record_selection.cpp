#include "netcdf/record_selection.h"

#include <algorithm>

#include "netcdf/time_axis.h"

namespace parareal::netcdf {
namespace {

// Consecutive records of one file.
struct FileRange {
  std::filesystem::path path;
  size_t first_index;
  size_t record_count;
  double first_day_number = 0;  // Of the file's first stamp; 0 if the input has one file.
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
      if (paths.size() == 1) return {};
      Warnings repeated_warnings;
      const Result<RecordTimes> times =
          file.source.read_record_times(file.options, 0, 1, repeated_warnings);
      RETURN_IF_ERROR(times);
      files.back().first_day_number = times->stamps.day_numbers[0];
      return {};
    }));
  }
  std::ranges::stable_sort(files, {}, &FileRange::first_day_number);
  return files;
}

Result<std::vector<FileRange>> select_ranges(const OceanField& field) {
  const Result<std::vector<FileRange>> files = list_files(field);
  RETURN_IF_ERROR(files);
  size_t length = 0;
  for (const FileRange& file : *files) length += file.record_count;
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
  for (const FileRange& file : *files) {
    const size_t begin = std::max(first_index, offset);
    const size_t end = std::min(last_index + 1, offset + file.record_count);
    if (begin < end) ranges.push_back({file.path, begin - offset, end - begin});
    offset += file.record_count;
  }
  return ranges;
}

// The result has bounds only if every part has.
void append_times(const RecordTimes& part, RecordTimes& times) {
  const Calendar& calendar = times.stamps.calendar;
  const auto append_day_numbers = [&](const std::vector<double>& source,
                                      std::vector<double>& target) {
    for (const double day_number : source) {
      target.push_back(calendar.get_kind() == part.stamps.calendar.get_kind()
                           ? day_number
                           : calendar.convert_from_month_number(
                                 part.stamps.calendar.convert_to_month_number(day_number)));
    }
  };
  append_day_numbers(part.stamps.day_numbers, times.stamps.day_numbers);
  append_day_numbers(part.bounds, times.bounds);
  if (times.bounds.size() != 2 * times.stamps.day_numbers.size()) times.bounds.clear();
}

}  // namespace

Result<std::vector<SelectedRecord>> select_records(const OceanField& field, Warnings& warnings) {
  const Result<std::vector<FileRange>> ranges = select_ranges(field);
  RETURN_IF_ERROR(ranges);
  if (const FileRange& range = ranges->front(); ranges->size() == 1 && range.record_count == 1) {
    return std::vector<SelectedRecord>{{range.path, range.first_index, 0.5}};
  }
  std::vector<RecordTimes> parts;
  std::vector<SelectedRecord> records;
  for (const FileRange& range : *ranges) {
    RETURN_IF_ERROR(visit_file(field, range.path, [&](const OceanField& file) -> Result<void> {
      const Result<RecordTimes> part = file.source.read_record_times(
          file.options, range.first_index, range.record_count, warnings);
      RETURN_IF_ERROR(part);
      parts.push_back(*part);
      return {};
    }));
    for (size_t offset = 0; offset < range.record_count; ++offset) {
      records.push_back({range.path, range.first_index + offset, 0});
    }
  }
  for (size_t index = 1; index < parts.size(); ++index) append_times(parts[index], parts[0]);
  const Result<Axis> axis = make_record_axis(parts[0], warnings);
  RETURN_IF_ERROR(axis);
  std::vector<SelectedRecord> sorted_records;
  for (size_t index = 0; index < records.size(); ++index) {
    sorted_records.push_back(records[axis->file_indexes[index]]);
    sorted_records.back().time = axis->coordinates[index];
  }
  return sorted_records;
}

}  // namespace parareal::netcdf
