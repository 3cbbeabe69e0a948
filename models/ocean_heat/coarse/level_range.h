// Consecutive levels of a basin, as a basin of their own on which the kernels can run.
#pragma once

#include <cstdint>
#include <span>

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

// The fine steps [first_index, first_index + count).
struct StepInterval {
  int64_t first_index;
  int64_t count;

  int64_t get_end_index() const { return first_index + count; }
  bool operator==(const StepInterval&) const = default;
};

// A level's temperatures at two step indexes, which define them at any other by linearity.
struct LevelTrajectory {
  const double* earlier;
  const double* later;
  int64_t earlier_index;
  int64_t later_index;
};

// The range's own basin has a closed top and bottom; AdjacentLevel supplies the exchange through
// them. `parent` must outlive the range.
class LevelRange {
 public:
  LevelRange(const Basin& parent, const Kernels& kernels, int first_level, int level_count);

  const Basin& get_parent() const { return parent_; }
  const Basin& get_basin() const { return basin_; }
  const Kernels& get_kernels() const { return kernels_; }
  const HorizontalRates& get_horizontal_rates() const { return horizontal_rates_; }

  // `state` is the parent's.
  AlignedVector<double> load_field(std::span<const double> state) const;
  void store_field(std::span<const double> field, std::span<double> state) const;

  // The exchange during `step_count` fine steps, with the adjacent level as it is at `step_index`.
  AdjacentLevel get_level_above(const LevelTrajectory& trajectory, double step_index,
                                double step_count) const;
  AdjacentLevel get_level_below(const LevelTrajectory& trajectory, double step_index,
                                double step_count) const;
  // The sum of the coefficients of both exchanges.
  double get_exchange_rate() const;

 private:
  // Face i is the top of level i.
  double get_face_rate(int face_index, int level) const;
  AdjacentLevel get_adjacent_level(const LevelTrajectory& trajectory, double step_index,
                                   int face_index, double weight) const;

  const Basin& parent_;
  const Kernels& kernels_;
  int first_level_;
  int end_level_;
  Basin basin_;
  HorizontalRates horizontal_rates_;
};

// The length of the first of the fewest equal parts of `count` that are at most `max_count` long.
int64_t divide_evenly(int64_t count, double max_count);

// `step_index` may lie between two fine steps.
double compute_current_scale(const Basin& basin, double step_index);

// The mean of the forcing that the fine solver samples in `steps`.
ForcingSample compute_mean_forcing(const Basin& basin, StepInterval steps);

}  // namespace parareal::ocean_heat
