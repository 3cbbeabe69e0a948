// The top levels, which strong mixing or convection couples, as the multirate solver advances them.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "ocean_heat/coarse/level_range.h"
#include "ocean_heat/coarse/multirate_settings.h"

namespace parareal::ocean_heat {

// A linear multistep method with one evaluation of the physics per step, explicit in the horizontal
// and implicit in the vertical. A step of h fine steps matches them to second order, and for h = 1
// it is the fine step.
class MixedLayer {
 public:
  // `state` is the parent's in `solve_steps.first_index`.
  MixedLayer(const Basin& parent, const Kernels& kernels, const MultirateSettings& settings,
             int level_count, std::span<const double> state, StepInterval solve_steps);

  // The last level's trajectory that has its mean and its change over the latest advance_layer.
  LevelTrajectory get_trajectory() const {
    return {earlier_.data(), later_.data(), steps_.first_index, steps_.get_end_index()};
  }
  int64_t get_update_count() const { return update_count_; }

  // Returns true at once if convection reaches the level below; only store_state may follow that.
  bool advance_layer(StepInterval steps, const LevelTrajectory& below);
  // `step_index` is the start or the end of the latest advance_layer.
  void store_state(int64_t step_index, std::span<double> state) const;

 private:
  int64_t choose_step_count(int64_t step_index, double mean_current_scale) const;
  MultistepStep make_multistep(StepInterval steps, const LevelTrajectory& below);
  bool run_step(StepInterval steps, const LevelTrajectory& below);
  // Adds weight * the last level of `field` to the two-dimensional `sum`.
  void add_last_level(const AlignedVector<double>& field, double weight,
                      AlignedVector<double>& sum) const;
  void fit_trajectory();

  LevelRange range_;
  const MultirateSettings& settings_;
  ExchangeRates exchange_rates_;
  int64_t solve_end_index_;
  StepInterval steps_;  // Of the latest advance_layer.
  AlignedVector<double> current_;
  AlignedVector<double> next_;
  AlignedVector<double> start_;  // At steps_.first_index.
  // The explicit increments and the lengths of the last two steps, the latest first.
  std::array<AlignedVector<double>, 2> increments_;
  std::array<double, 2> step_counts_{};
  AlignedVector<double> divergences_;
  AlignedVector<double> scratch_;
  // Two-dimensional. During advance_layer, `earlier_` accumulates the last level's mean.
  AlignedVector<double> earlier_;
  AlignedVector<double> later_;
  int64_t update_count_ = 0;
};

}  // namespace parareal::ocean_heat
