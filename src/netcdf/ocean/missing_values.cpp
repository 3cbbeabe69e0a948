#include "netcdf/ocean/missing_values.h"

#include <algorithm>
#include <cmath>

#include "netcdf/ocean/field_converter.h"

namespace parareal::netcdf {
namespace {

// The share of the wet points that may be missing away from the coast, as on islands and seamounts
// that only one data set has. journal/dated-forcing.md has the measured shares.
double get_max_missing_share(const OceanFieldType& type) { return type.has_depth ? 0.03 : 0.05; }

class RecordChecker {
 public:
  RecordChecker(const OceanFieldType& type, const InputOptions& options, const TargetGrid& grid,
                const WaterMask& mask, std::vector<bool> has_any_value, bool is_dated)
      : type_(type),
        options_(options),
        grid_(grid),
        mask_(mask),
        columns_(list_columns(type, grid)),
        has_any_value_(std::move(has_any_value)),
        is_dated_(is_dated) {}

  // An input that cannot vary in time selects one `record` of `file`, so errors in the others are
  // ignored.
  void add_adjacent_records(const OceanField& file, const SelectedRecord& record) {
    for (const size_t index : {record.index - 1, record.index + 1}) {
      if (index >= file.source.get_length(kTime)) continue;
      SelectedRecord adjacent = record;
      adjacent.index = index;
      const InputResult<ConvertedRecords> converted =
          convert_records(file, {&adjacent, 1}, grid_, mask_);
      if (!converted) continue;
      for (size_t point = 0; point < mask_.size(); ++point) {
        // A zero may be a fill value.
        if (std::abs(converted->field.values[point]) > 0) has_any_value_[point] = true;
      }
    }
  }

  Result<void> check_record(std::span<const double> record) const {
    if (!type_.is_on_edges) return check_columns(record, 0, columns_.size(), "the water");
    size_t begin = 0;
    for (size_t edge = 0; edge < kEdgeNames.size(); ++edge) {
      const size_t end = begin + get_edge_window(grid_, edge).count_columns();
      if (options_.is_edge_open[edge]) {
        RETURN_IF_ERROR(check_columns(
            record, begin, end, fmt::format("the water of the edge \"{}\"", kEdgeNames[edge])));
      }
      begin = end;
    }
    return {};
  }

 private:
  // Returns why a missing value in the water cannot be land in its file, or null.
  const char* find_contradiction(std::span<const double> record, size_t point) const {
    const size_t point_below = point + columns_.size();
    // A climatology of surface observations lacks some months in remote cells.
    const bool has_fixed_mask = type_.has_depth || (is_dated_ && mask_[point].is_interior);
    if (has_fixed_mask && has_any_value_[point]) return "another record has one";
    if (point_below < record.size() && mask_[point_below].wet_fraction > 0 &&
        !std::isnan(record[point_below])) {
      return "the level below has one";
    }
    const std::vector<double>& wall_flags = options_.wall_flags;
    if (point < wall_flags.size() && wall_flags[point] != 0) return nullptr;
    if (options_.are_edges_listed && point < columns_.size()) return "`edges` lists it";
    return nullptr;
  }

  Result<void> check_columns(std::span<const double> record, size_t begin, size_t end,
                             std::string_view region_name) const {
    size_t wet_count = 0, missing_count = 0, offshore_count = 0, example = 0;
    for (size_t offset = 0; offset < record.size(); offset += columns_.size()) {
      for (size_t point = offset + begin; point < offset + end; ++point) {
        if (mask_[point].wet_fraction == 0) continue;
        ++wet_count;
        if (!std::isnan(record[point])) continue;
        if (const char* contradiction = find_contradiction(record, point)) {
          return make_error(ErrorCode::kInvalidArgument,
                            "has a missing value in {} at {}, although {}", region_name,
                            format_point(type_, grid_, point), contradiction);
        }
        const bool is_offshore = mask_[point].is_interior || has_any_value_[point];
        if (++missing_count == 1 || is_offshore) example = point;
        if (is_offshore) ++offshore_count;
      }
    }
    // An edge may lie along a coast.
    const bool is_empty = missing_count > 0 && missing_count == wet_count && !type_.is_on_edges;
    if (!is_empty && offshore_count <= get_max_missing_share(type_) * wet_count) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "has missing values at {} of {} points in {}, such as {}", missing_count,
                      wet_count, region_name, format_point(type_, grid_, example));
  }

  const OceanFieldType& type_;
  const InputOptions& options_;
  const TargetGrid& grid_;
  const WaterMask& mask_;
  std::vector<size_t> columns_;
  std::vector<bool> has_any_value_;  // For each point, over all records.
  bool is_dated_;
};

}  // namespace

Result<void> check_converted_presence(const OceanFieldType& type, const InputOptions& options,
                                      const TargetGrid& grid, const WaterMask& mask,
                                      const std::vector<bool>& has_any_value, bool is_dated,
                                      std::span<const double> record) {
  return RecordChecker(type, options, grid, mask, has_any_value, is_dated).check_record(record);
}

InputResult<void> check_record_presence(const OceanField& field, const TargetGrid& grid,
                                        const WaterMask& mask,
                                        const std::vector<bool>& has_any_value,
                                        const MergedRecord& record) {
  RecordChecker checker(field.type, field.options, grid, mask, has_any_value,
                        /*is_dated=*/record.source->time >= 1);
  if (!field.type.can_vary_in_time) {
    RETURN_IF_ERROR(visit_file(field, record.source->path, [&](const OceanField& file) {
      checker.add_adjacent_records(file, *record.source);
      return Result<void>();
    }));
  }
  const Result<void> status = checker.check_record(record.values);
  if (status) return {};
  return InputError(
      make_error(ErrorCode::kInvalidArgument, "{} {}", format_record(*record.source),
                 status.error().message),
      {field.options.make_choice(
          "allow_missing", "true",
          fmt::format("a missing value means {}", field.type.get_missing_value_meaning()))},
      fmt::format("Otherwise select other data with `path`, time_index or {}.",
                  field.type.is_on_edges ? "`edges`" : "model.region"));
}

}  // namespace parareal::netcdf
