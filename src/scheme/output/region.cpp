#include "scheme/output/region.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <limits>
#include <map>
#include <set>

#include "scheme/problem/coordinate_spacing.h"

namespace parareal {
namespace {

constexpr std::string_view kIndexSuffix = "_index";

struct IndexRange {
  int64_t begin;
  int64_t count;       // Past the end of a longitude axis, the range goes on at index 0.
  int64_t length = 0;  // Of the state's dimension.
};

// The rules by which a release has resolved a region.
struct RegionRules {
  bool uses_units = true;        // The units of a coordinate may identify it as a longitude.
  bool limits_tolerance = true;  // A limit is widened by at most a fraction of the spacing.
};

using RangesByDimension = std::map<std::string, IndexRange>;

ModelField make_index_coordinate(const std::string& name, int64_t length) {
  ModelField field{PARAREAL_FIELD_COORDINATE, name, "1", "", {name}, {length}, {}};
  field.values.resize(length);
  std::iota(field.values.begin(), field.values.end(), 0.0);
  return field;
}

// A range within the coordinate's values needs no period, even if they span a whole turn.
bool has_longitude_units(const ModelField& coordinate, const pb::OutputRange& range) {
  static const std::set<std::string> kUnits{"degrees_east", "degree_east", "degrees_e",
                                            "degree_e",     "degreese",    "degreee"};
  if (!kUnits.contains(boost::to_lower_copy(coordinate.units))) return false;
  const auto [minimum, maximum] = std::ranges::minmax(coordinate.values);
  return !std::ranges::is_sorted(std::array{minimum, range.minimum(), range.maximum(), maximum});
}

bool contains_value(const pb::OutputRange& range, double value, bool is_periodic,
                    double max_tolerance) {
  // The coordinates of input files are often float32.
  const double rounding_error = std::abs(value) * std::numeric_limits<float>::epsilon();
  const double tolerance = value == std::floor(value) ? 0 : std::min(rounding_error, max_tolerance);
  if (is_periodic) value -= 360 * std::floor((value + tolerance - range.minimum()) / 360);
  return value >= range.minimum() - tolerance && value <= range.maximum() + tolerance;
}

// An eastern limit below the western one denotes a region across the date line.
pb::OutputRange unwrap_limits(pb::OutputRange range) {
  if (range.maximum() < range.minimum()) range.set_maximum(range.maximum() + 360);
  return range;
}

Result<IndexRange> find_index_range(const ModelField& coordinate, const pb::OutputRange& range,
                                    bool is_longitude, std::string_view key_prefix,
                                    RegionRules rules) {
  const pb::OutputRange limits = is_longitude ? unwrap_limits(range) : range;
  if (limits.maximum() < limits.minimum()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}{}=[{}, {}] is invalid; expected minimum <= maximum", key_prefix,
                      range.key(), range.minimum(), range.maximum());
  }
  const double max_tolerance = rules.limits_tolerance
                                   ? kMaxCoordinateError * compute_min_spacing(coordinate.values)
                                   : std::numeric_limits<double>::infinity();
  const auto is_selected = [&](double value) {
    return contains_value(limits, value, is_longitude, max_tolerance);
  };
  const std::vector<double>& values = coordinate.values;
  const auto begin = std::ranges::find_if(values, is_selected);
  const auto end = std::find_if_not(begin, values.end(), is_selected);
  const auto next_begin = std::find_if(end, values.end(), is_selected);
  if (begin != end && next_begin == values.end())
    return IndexRange{begin - values.begin(), end - begin};
  if (is_longitude && std::abs(values.back() - values.front()) < 360 && begin == values.begin() &&
      std::all_of(next_begin, values.end(), is_selected)) {
    return IndexRange{next_begin - values.begin(), (values.end() - next_begin) + (end - begin)};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{}{}=[{}, {}] selects {}; expected consecutive values of the {} from {} to {}",
                    key_prefix, range.key(), range.minimum(), range.maximum(),
                    begin == end ? "no value" : "disjoint ranges", values.size(), values.front(),
                    values.back());
}

// Shifts the longitudes and their bounds by whole turns, so that they are monotonic in `range`.
void shift_longitudes(ModelField& coordinate, const pb::OutputRange& range,
                      std::vector<ModelField>& fields) {
  const double centre = std::midpoint(range.minimum(), unwrap_limits(range).maximum());
  const auto bounds = std::ranges::find_if(fields, [&](const ModelField& field) {
    return field.role == PARAREAL_FIELD_BOUNDS && field.dimension_names[0] == coordinate.name &&
           field.values.size() == 2 * coordinate.values.size();
  });
  for (size_t index = 0; index < coordinate.values.size(); ++index) {
    const double offset = 360 * std::round((centre - coordinate.values[index]) / 360);
    coordinate.values[index] += offset;
    if (bounds == fields.end()) continue;
    bounds->values[2 * index] += offset;
    bounds->values[2 * index + 1] += offset;
  }
}

// Adds the missing coordinates of the selected dimensions to `fields`.
Result<RangesByDimension> resolve_ranges(std::vector<ModelField>& fields,
                                         const RegionRanges& ranges, std::string_view key_prefix,
                                         RegionRules rules) {
  std::map<std::string, int64_t> lengths;
  std::set<std::string> names;
  for (const ModelField& field : fields) {
    if (field.role != PARAREAL_FIELD_STATE) continue;
    for (size_t axis = 0; axis < field.shape.size(); ++axis) {
      lengths.emplace(field.dimension_names[axis], field.shape[axis]);
      names.insert(field.dimension_names[axis]);
    }
  }
  RangesByDimension index_ranges;
  for (const pb::OutputRange& range : ranges) {
    std::string name = range.key();
    const bool is_index = !names.contains(name) && name.ends_with(kIndexSuffix);
    if (is_index) name.resize(name.size() - kIndexSuffix.size());
    if (!names.contains(name) || index_ranges.contains(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}{} is invalid; expected each of [{}] at most once, with or without the "
                        "suffix {}",
                        key_prefix, range.key(), fmt::join(names, ", "), kIndexSuffix);
    }
    const ModelField indexes = make_index_coordinate(name, lengths.at(name));
    auto coordinate = std::ranges::find_if(fields, [&](const ModelField& field) {
      return field.role == PARAREAL_FIELD_COORDINATE && field.name == name &&
             field.shape == indexes.shape;
    });
    if (coordinate == fields.end()) coordinate = fields.insert(fields.end(), indexes);
    const ModelField& axis = is_index ? indexes : *coordinate;
    const bool is_longitude =
        axis.standard_name == "longitude" || (rules.uses_units && has_longitude_units(axis, range));
    const auto index_range = find_index_range(axis, range, is_longitude, key_prefix, rules);
    RETURN_IF_ERROR(index_range);
    if (index_range->begin + index_range->count > lengths.at(name))
      shift_longitudes(*coordinate, range, fields);
    index_ranges.emplace(name,
                         IndexRange{index_range->begin, index_range->count, lengths.at(name)});
  }
  return index_ranges;
}

Result<pb::OutputBox> make_box(const ModelField& field, const RangesByDimension& ranges) {
  pb::OutputBox box;
  for (size_t axis = 0; axis < field.shape.size(); ++axis) {
    const auto entry = ranges.find(field.dimension_names[axis]);
    const auto range = entry == ranges.end() ? IndexRange{0, field.shape[axis]} : entry->second;
    if (std::min(range.begin + range.count, range.length) > field.shape[axis]) {
      return make_error(ErrorCode::kModelFailure,
                        "dimension {} of field {} has length={}, which differs from the state's",
                        field.dimension_names[axis], field.name, field.shape[axis]);
    }
    box.add_shape(field.shape[axis]);
    box.add_begin_indexes(range.begin);
    box.add_extents(range.count);
  }
  return box;
}

void append_values(int64_t state_offset, int64_t value_count,
                   std::vector<RegionSegment>& segments) {
  if (segments.empty()) segments.push_back({state_offset, 0, 0});
  if (RegionSegment& last = segments.back(); last.state_offset + last.value_count == state_offset) {
    last.value_count += value_count;
  } else if (value_count > 0) {
    segments.push_back({state_offset, last.region_offset + last.value_count, value_count});
  }
}

// Appends the values whose indexes before `axis` have the row-major position `outer_index`.
void append_segments(const pb::OutputBox& box, int axis, int64_t outer_index,
                     std::vector<RegionSegment>& segments) {
  const int64_t length = box.shape(axis);
  const int64_t begin = box.begin_indexes(axis);
  if (axis + 1 < box.shape_size()) {
    for (int64_t index = 0; index < box.extents(axis); ++index) {
      append_segments(box, axis + 1, outer_index * length + (begin + index) % length, segments);
    }
    return;
  }
  const int64_t row_offset = box.state_offset() + outer_index * length;
  const int64_t leading_count = std::min(box.extents(axis), length - begin);
  append_values(row_offset + begin, leading_count, segments);
  append_values(row_offset, box.extents(axis) - leading_count, segments);
}

// Replaces the field's reader by the values in `box`.
Result<void> read_box_values(const pb::OutputBox& box, ModelField& field) {
  std::vector<RegionSegment> segments;
  append_segments(box, 0, 0, segments);
  field.values.resize(count_segment_values(segments));
  for (const RegionSegment& segment : segments) {
    RETURN_IF_ERROR(field.read_values(
        segment.state_offset,
        std::span(field.values).subspan(segment.region_offset, segment.value_count)));
  }
  field.read_values = nullptr;
  return {};
}

Result<SelectedRegion> crop_fields(std::vector<ModelField> fields, const RegionRanges& ranges,
                                   std::string_view key_prefix, RegionRules rules) {
  const Result<RangesByDimension> index_ranges = resolve_ranges(fields, ranges, key_prefix, rules);
  RETURN_IF_ERROR(index_ranges);
  // A model may describe a mask or the weights of an integral with other dimensions than the state.
  for (ModelField& field : fields) {
    const ModelField* state = find_state_field(fields, field);
    if (state == nullptr || ranges.empty()) continue;
    field.dimension_names = state->dimension_names;
    field.shape = state->shape;
  }
  SelectedRegion region{{}, std::move(fields)};
  int64_t state_offset = 0;
  for (ModelField& field : region.fields) {
    Result<pb::OutputBox> box = make_box(field, *index_ranges);
    RETURN_IF_ERROR(box);
    const int64_t value_count = field.count_values();
    field.shape.assign(box->extents().begin(), box->extents().end());
    if (field.role == PARAREAL_FIELD_STATE) {
      box->set_state_offset(std::exchange(state_offset, state_offset + value_count));
      *region.boxes.Add() = *box;
    } else if (field.read_values) {
      RETURN_IF_ERROR(read_box_values(*box, field));
    } else if (field.count_values() != value_count) {
      std::vector<RegionSegment> segments;
      append_segments(*box, 0, 0, segments);
      field.values = extract_segments(segments, field.values);
    }
  }
  return region;
}

}  // namespace

const ModelField* find_state_field(std::span<const ModelField> fields, const ModelField& field) {
  if (field.role != PARAREAL_FIELD_MASK && field.role != PARAREAL_FIELD_INTEGRAL) return nullptr;
  const ModelField* first_match = nullptr;
  for (const ModelField& state : fields) {
    if (state.role != PARAREAL_FIELD_STATE || state.count_values() != field.count_values())
      continue;
    if (!field.variable_name.empty() && field.variable_name != state.name) continue;
    if (state.dimension_names == field.dimension_names) return &state;
    if (first_match == nullptr) first_match = &state;
  }
  return first_match;
}

Result<SelectedRegion> select_region(std::vector<ModelField> fields, const RegionRanges& ranges,
                                     std::string_view key_prefix) {
  return crop_fields(std::move(fields), ranges, key_prefix, RegionRules());
}

Result<SelectedRegion> select_planned_region(const std::vector<ModelField>& fields,
                                             const pb::Problem& problem) {
  // Release 0.3.0 identified a longitude only by its standard name, and 0.5.0 had no such limit.
  for (const RegionRules rules : {RegionRules(), {true, false}, {false, false}}) {
    Result<SelectedRegion> region =
        crop_fields(fields, problem.output_request().region(), "output.region.", rules);
    if (!region && (region.error().code == ErrorCode::kDataLoss ||
                    region.error().code == ErrorCode::kUnavailable))
      return region;  // Of a field's reader.
    if (region &&
        std::ranges::equal(region->boxes, problem.output_plan().boxes(), {},
                           &pb::OutputBox::SerializeAsString, &pb::OutputBox::SerializeAsString)) {
      return region;
    }
  }
  return make_error(ErrorCode::kConflict,
                    "output.region selects other values in this host's files of the model {} than "
                    "in those of the run; restore them",
                    problem.model().name());
}

std::vector<RegionSegment> list_segments(const RegionBoxes& boxes) {
  std::vector<RegionSegment> segments;
  for (const pb::OutputBox& box : boxes) append_segments(box, 0, 0, segments);
  return segments;
}

std::vector<RegionSegment> clip_segments(std::span<const RegionSegment> segments,
                                         const PararealTiling& tiling, const PararealTile& tile) {
  // A row is the values of one outer index and one y.
  const int64_t row_size = tiling.shape[2] * tiling.shape[3];
  const int64_t tile_row_size = (tile.end[1] - tile.begin[1]) * tiling.shape[3];
  std::vector<RegionSegment> clipped;
  for (const RegionSegment& segment : segments) {
    const int64_t segment_end = segment.state_offset + segment.value_count;
    for (int64_t row = segment.state_offset / row_size; row * row_size < segment_end; ++row) {
      const int64_t y = row % tiling.shape[1];
      const int64_t row_begin = row * row_size + tile.begin[1] * tiling.shape[3];
      const int64_t begin = std::max(segment.state_offset, row_begin);
      const int64_t end = std::min(segment_end, row_begin + tile_row_size);
      if (y < tile.begin[0] || y >= tile.end[0] || begin >= end) continue;
      const int64_t tile_row =
          row / tiling.shape[1] * (tile.end[0] - tile.begin[0]) + y - tile.begin[0];
      clipped.push_back({tile_row * tile_row_size + begin - row_begin,
                         segment.region_offset + begin - segment.state_offset, end - begin});
    }
  }
  return clipped;
}

int64_t count_box_values(const pb::OutputBox& box) {
  return std::reduce(box.extents().begin(), box.extents().end(), int64_t{1}, std::multiplies());
}

int64_t count_region_values(const RegionBoxes& boxes) {
  int64_t count = 0;
  for (const pb::OutputBox& box : boxes) count += count_box_values(box);
  return count;
}

int64_t count_segment_values(std::span<const RegionSegment> segments) {
  int64_t count = 0;
  for (const RegionSegment& segment : segments) count += segment.value_count;
  return count;
}

std::vector<double> extract_segments(std::span<const RegionSegment> segments,
                                     std::span<const double> state) {
  std::vector<double> values;
  values.reserve(count_segment_values(segments));
  for (const RegionSegment& segment : segments) {
    const std::span source = state.subspan(segment.state_offset, segment.value_count);
    values.insert(values.end(), source.begin(), source.end());
  }
  return values;
}

}  // namespace parareal
