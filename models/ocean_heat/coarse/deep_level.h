// One level below the mixed layer, which the multirate solver advances as a two-dimensional
// problem.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "ocean_heat/coarse/level_range.h"

namespace parareal::ocean_heat {

// Vertical diffusion is weak here and there is no convection, so the adjacent levels enter as
// linear functions of time, and the level takes only as many stages as its own currents need.
class DeepLevel {
 public:
  // Intermediate values, whose fields are two-dimensional. Levels may share them.
  struct Buffers {
    explicit Buffers(const Basin& basin)
        : start(basin.stencil.layout.get_column_count()), stages{start, start} {}

    AlignedVector<double> start;
    std::array<AlignedVector<double>, 2> stages;
    // The currents' mean scale over the latest step. Most levels take the same steps, and on a thin
    // grid the mean costs more than the stages.
    StepInterval averaged_steps{};
    double mean_current_scale = 0;
  };

  // `state` is the parent's at `step_index`.
  DeepLevel(const Basin& parent, const Kernels& kernels, int level, double max_courant_number,
            std::span<const double> state, int64_t step_index);

  // Constant until estimate_trend or advance_level is called. The latter invalidates it.
  LevelTrajectory get_trajectory() const {
    return {earlier_.data(), later_.data(), earlier_index_, later_index_};
  }
  int64_t get_update_count() const { return update_count_; }

  // Sets the trajectory's slope to the present tendency.
  void estimate_trend(const LevelTrajectory& above, const LevelTrajectory& below);
  // Returns whether the level below was warmer anywhere during `steps`.
  bool advance_level(StepInterval steps, const LevelTrajectory& above, const LevelTrajectory& below,
                     Buffers& buffers);
  // `step_index` is the start or the end of the latest advance_level.
  void store_state(int64_t step_index, std::span<double> state) const;

 private:
  // One Runge-Kutta step from `start` into `earlier_`.
  bool run_step(StepInterval steps, const AlignedVector<double>& start,
                const LevelTrajectory& above, const LevelTrajectory& below, Buffers& buffers);
  bool run_stage(const Step& step, const LevelStage& stage);

  LevelRange range_;
  double max_courant_number_;
  int64_t wet_cell_count_;
  AlignedVector<double> later_;
  AlignedVector<double> earlier_;
  int64_t later_index_;
  int64_t earlier_index_;
  int64_t update_count_ = 0;
};

}  // namespace parareal::ocean_heat
