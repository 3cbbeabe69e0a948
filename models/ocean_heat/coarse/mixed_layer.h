// The top levels, which strong mixing or convection couples, as the multirate solver advances them.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "ocean_heat/coarse/level_partition.h"
#include "ocean_heat/coarse/step_interval.h"

namespace parareal::ocean_heat {

// A linear multistep method with one evaluation of the physics per step, explicit in the horizontal
// and implicit in the vertical. A step of h fine steps matches them to second order, and for h = 1
// it is the fine step.
class MixedLayer {
 public:
  // Loads the levels from the tile's state at `step_index`.
  MixedLayer(LevelPartition& partition, int64_t step_index);

  // The last level's trajectory that has its mean and its change over the latest advance_layer.
  LevelTrajectory get_trajectory() {
    return {earlier_.data(), later_.data(), steps_.first_index, steps_.get_end_index()};
  }

  // Collective. Returns whether the level below was warmer in a cell that this member computed.
  bool advance_layer(StepInterval steps, const LevelTrajectory& below);
  // `step_index` is the start or the end of the latest advance_layer.
  void store_state(int64_t step_index) const;

 private:
  struct PlannedStep {
    double* input;
    double* output;
    MultistepStep multistep;
    StepInterval fine_steps;
  };

  double* allocate_field();
  int64_t choose_step_count(int64_t step_index, double mean_current_scale) const;
  MultistepStep make_multistep(StepInterval steps, const LevelTrajectory& below);
  // Rotates the fields as if the step had run.
  PlannedStep plan_step(StepInterval steps, const LevelTrajectory& below);
  Step make_step(const PlannedStep& planned) const;
  // Returns the cost.
  double compute_span(const PlannedStep& planned, const Step& step, RowSpan span,
                      const void* prefetch_address);
  void run_unsplit_steps(std::span<const PlannedStep> steps);
  void run_split_steps(std::span<const PlannedStep> steps, const LevelTrajectory& below);
  // Adds weight * the last level of `field` to the two-dimensional `sum`.
  void add_last_level(const double* field, double weight, AlignedVector<double>& sum) const;
  void fit_trajectory();

  LevelPartition& partition_;
  MultirateSolve& solve_;
  // Per fine step. The last two are the largest sums of a cell's coefficients: the horizontal ones
  // with the surface restoring, and all.
  HorizontalRates horizontal_rates_{};
  double explicit_rate_ = 0;
  double total_rate_ = 0;
  StepInterval steps_;                // Of the latest advance_layer.
  bool has_inversion_below_ = false;  // Likewise.
  std::array<double*, 3> fields_;
  // Each is one of `fields_`.
  double* start_;  // At steps_.first_index.
  double* current_;
  // The explicit increments and the lengths of the last two steps, the latest first.
  std::array<double*, 2> increments_;
  std::array<double, 2> step_counts_{};
  double* divergences_;
  AlignedVector<double> scratch_;
  // Two-dimensional. During advance_layer, `earlier_` accumulates the last level's mean.
  AlignedVector<double> earlier_;
  AlignedVector<double> later_;
};

}  // namespace parareal::ocean_heat
