#include "netcdf/grid/chunked_regrid.h"

#include <cmath>

#include "netcdf/testing/test_inputs.h"

namespace parareal::netcdf {
namespace {

using ChunkedRegridTest = InputsTest;

TEST_F(ChunkedRegridTest, ChunkSizeBoundsEachReadAndDoesNotChangeTheResult) {
  TestFile file = make_temperature_file();
  file.axes = {make_longitudes(make_sequence(0, 5, 72)), make_depths({5, 20, 50}),
               make_latitudes(make_sequence(60, -1, 40))};
  file.get_value = [](TestPoint& point) {
    const double value = std::sin(point["lon"] + 3 * point["lat"] + point["depth"]);
    return value > 0.3 ? std::nan("") : value;
  };
  add_input("field", file);
  const Result<GriddedVariable> source =
      GriddedVariable::open(*parse_input_options("field", model["inputs"]["field"], directory));
  const auto compute_axis_weights = [&](AxisKind kind, const std::vector<double>& target) {
    return *compute_weights(kind, *source->read_axis(kind), target, {0, target.size()});
  };
  const GridWeights weights = {AxisWeights{{{0, 1}}}, compute_axis_weights(kDepth, {10, 40}),
                               compute_axis_weights(kLatitude, make_sequence(25, 3.3, 9)),
                               compute_axis_weights(kLongitude, make_sequence(-60, 13, 11))};
  size_t largest_read_count = 0;
  const auto compute_result_digest = [&](size_t max_chunk_value_count) {
    largest_read_count = 0;
    const auto record_size = [&](const SourceChunk& chunk) -> Result<void> {
      largest_read_count = std::max(largest_read_count, chunk.values.size());
      return {};
    };
    return compute_digest(
        regrid_in_chunks(*source, weights, record_size, max_chunk_value_count)->values);
  };
  const Digest expected_digest = compute_result_digest(1'000'000);
  for (const size_t max_chunk_value_count : {50, 333, 2000}) {
    EXPECT_EQ(compute_result_digest(max_chunk_value_count), expected_digest);
    EXPECT_LE(largest_read_count, max_chunk_value_count);
  }
}

}  // namespace
}  // namespace parareal::netcdf
