#include "ocean_heat/tiling/cycle_planner.h"

#include <algorithm>

#include "ocean_heat/tiling/shift_planner.h"

namespace parareal::ocean_heat {
namespace {

// journal/ocean-heat-tiles.md has the measurements behind these values.
// The part of an exchange's latency that each message costs in CPU time, which nothing overlaps.
constexpr double kMessageLatencyFraction = 0.06;
// The kernel's own time for a cell. A masked lane takes it too, but has no artificial cost.
constexpr double kLaneTimeS = 1e-9;
// A tile that exceeds the core's cache is read from memory once per cycle, not once per step.
constexpr double kCachedCellCount = 30000;
constexpr double kMemoryTimePerCellS = 0.7e-9;
// Moving tiles compute many partial vectors and lack time skewing, which costly cells can afford.
constexpr double kMinShiftedCellTimeS = 50 * kLaneTimeS;
constexpr double kRoundsPerLeg = 3;
// A lower latency is mostly CPU time, so cheaper cells lose more by two phases than these hide.
constexpr double kMinOverlappedLatencyS = 1e-3;
constexpr double kMinOverlappedCellTimeS = 10 * kLaneTimeS;
constexpr int kMaxSampledTileCount = 32;

}  // namespace

CyclePlanner::CyclePlanner(const Grid& grid)
    : bounds_(get_whole_region(grid)), summed_areas_(int64_t{grid.nx + 1} * (grid.ny + 1)) {
  const int64_t stride = grid.nx + 1;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    int32_t row_sum = 0;
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      row_sum += grid.get_level_count(x_index, y_index);
      const int64_t index = y_index * stride + x_index + 1;
      summed_areas_[index + stride] = summed_areas_[index] + row_sum;
    }
  }
}

double CyclePlanner::count_wet_cells(const Region& region) const {
  if (region.is_empty()) return 0;
  const auto count_to_row = [&](int64_t y_index) {
    const int32_t* row = &summed_areas_[y_index * (bounds_.x_end + 1)];
    return row[region.x_end] - row[region.x_begin];
  };
  return count_to_row(region.y_end) - count_to_row(region.y_begin);
}

void CyclePlanner::add_step_times(const PararealGang& gang, const Region& tile,
                                  StepTimes& times) const {
  const double cell_time_s = gang.step_time_s / count_wet_cells(bounds_);
  const Region neighbourhood = expand_region(tile, 1, bounds_);
  const int x_side_count = neighbourhood.get_width() - tile.get_width();
  const int y_side_count = neighbourhood.get_height() - tile.get_height();
  double compute_time_s =
      kMemoryTimePerCellS * std::max(0.0, count_wet_cells(tile) - kCachedCellCount);
  double interior_time_s = 0;
  double masked_time_s = 0;  // Of the vectors that both the interior and the rim compute.
  for (int depth = 1; depth <= kMaxHaloDepth; ++depth) {
    const Region outer = expand_region(tile, depth - 1, bounds_);
    const double corner_fraction = 0.5 * (outer.get_width() - tile.get_width()) *
                                   (outer.get_height() - tile.get_height()) /
                                   static_cast<double>(outer.get_column_count());
    compute_time_s += cell_time_s * count_wet_cells(outer) * (1 - corner_fraction);
    if (const Region interior = expand_region(tile, -depth, bounds_); !interior.is_empty()) {
      const double cell_count = count_wet_cells(interior);
      interior_time_s += cell_time_s * cell_count;
      masked_time_s += kLaneTimeS * kBlockWidth * x_side_count * cell_count / interior.get_width();
    }
    const int message_count =
        x_side_count + y_side_count + (depth > 1 ? x_side_count * y_side_count : 0);
    const double message_time_s = kMessageLatencyFraction * gang.exchange_latency_s;
    const double wait_time_s = gang.exchange_latency_s - 4 * message_time_s;
    const double halo_size_bytes =
        sizeof(double) *
        (count_wet_cells(expand_region(tile, depth, bounds_)) - count_wet_cells(tile));
    const double busy_time_s =
        compute_time_s + message_count * message_time_s + gang.byte_time_s * halo_size_bytes;
    times.sequential[depth - 1] += (busy_time_s + wait_time_s) / depth;
    times.overlapped[depth - 1] +=
        (busy_time_s + masked_time_s + std::max(0.0, wait_time_s - interior_time_s)) / depth;
  }
}

ExchangeCycle CyclePlanner::choose_cycle(const PararealGang& gang) const {
  if (!(gang.step_time_s > 0 && gang.exchange_latency_s > 0)) return {};
  // The sum over the tiles, not the maximum: the largest ones belong to the fastest members.
  StepTimes times;
  const int sample_count = std::min(gang.member_count, kMaxSampledTileCount);
  for (int64_t index = 0; index < sample_count; ++index) {
    add_step_times(gang, convert_to_region(gang.tiles[index * gang.member_count / sample_count]),
                   times);
  }
  const double cell_time_s = gang.step_time_s / count_wet_cells(bounds_);
  const bool overlaps = (gang.exchange_latency_s >= kMinOverlappedLatencyS ||
                         cell_time_s >= kMinOverlappedCellTimeS) &&
                        std::ranges::min(times.overlapped) <= std::ranges::min(times.sequential);
  const auto& step_times = overlaps ? times.overlapped : times.sequential;
  const int depth = static_cast<int>(std::ranges::min_element(step_times) - step_times.begin()) + 1;
  const double leg_time_s = 2 * choose_max_shift(gang) * step_times[depth - 1] / sample_count;
  return {
      depth, overlaps,
      cell_time_s >= kMinShiftedCellTimeS && kRoundsPerLeg * gang.exchange_latency_s < leg_time_s};
}

}  // namespace parareal::ocean_heat
