// Selects a box of each state variable by coordinates or indexes.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "scheme/problem/model_field.h"
#include "scheme/scheme.pb.h"

namespace parareal {

using RegionRanges = google::protobuf::RepeatedPtrField<pb::OutputRange>;
using RegionBoxes = google::protobuf::RepeatedPtrField<pb::OutputBox>;

struct SelectedRegion {
  RegionBoxes boxes;  // One for each state field, in the order of the state.
  // Cropped to the region. A cropped dimension without a coordinate gets its indexes as one.
  std::vector<ModelField> fields;
};

// The state field to which a mask or an integral applies; null for any other `field`.
const ModelField* find_state_field(std::span<const ModelField> fields, const ModelField& field);

// `key_prefix` precedes a range's key in an error message.
Result<SelectedRegion> select_region(std::vector<ModelField> fields, const RegionRanges& ranges,
                                     std::string_view key_prefix);

// The region whose values the diagnostics of `problem` hold. Fails if `fields` do not give its
// boxes.
Result<SelectedRegion> select_planned_region(const std::vector<ModelField>& fields,
                                             const pb::Problem& problem);

// Consecutive values of a state, or of a tile, and their offset among the values of the region.
struct RegionSegment {
  int64_t state_offset;
  int64_t region_offset;
  int64_t value_count;
};

// In ascending order of `region_offset`. A box's indexes wrap around the end of their dimension.
std::vector<RegionSegment> list_segments(const RegionBoxes& boxes);
// The parts of `segments` in `tile`, with offsets into the tile's state.
std::vector<RegionSegment> clip_segments(std::span<const RegionSegment> segments,
                                         const PararealTiling& tiling, const PararealTile& tile);

int64_t count_box_values(const pb::OutputBox& box);
int64_t count_region_values(const RegionBoxes& boxes);
int64_t count_segment_values(std::span<const RegionSegment> segments);
std::vector<double> extract_segments(std::span<const RegionSegment> segments,
                                     std::span<const double> state);

}  // namespace parareal
