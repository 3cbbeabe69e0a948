// The levels below the mixed layer, which the multirate solver advances as two-dimensional
// problems.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "ocean_heat/coarse/level_partition.h"
#include "ocean_heat/coarse/stabilized_method.h"
#include "ocean_heat/coarse/step_interval.h"
#include "ocean_heat/tiling/shifted_sweep.h"

namespace parareal::ocean_heat {

// Vertical diffusion is weak here and there is no convection, so the vertical increment between
// these levels is extrapolated from the last two macro steps. Each level then takes only as many
// stages as its own currents need, and the levels share their messages.
class DeepLevels {
 public:
  // Collective. Loads the levels, at least one, from the tile's state at `step_index`.
  DeepLevels(LevelPartition& partition, int64_t step_index, const LevelTrajectory& above);

  // The first level's. advance_levels invalidates it.
  LevelTrajectory get_trajectory() const {
    return {levels_[0].earlier, levels_[0].later, earlier_index_, later_index_};
  }

  // Collective. Returns the deepest level that ends warmer than the deep level above it anywhere
  // in the tile, or 0.
  int advance_levels(StepInterval steps, const LevelTrajectory& above);
  // `step_index` is the start or the end of the latest advance_levels.
  void store_state(int64_t step_index) const;

 private:
  // Fields are two-dimensional, and unspecified in dry cells.
  struct Level {
    LevelView view;
    // The temperatures and the vertical increments at earlier_index_ and later_index_.
    double* earlier;
    double* later;
    double* earlier_increments;
    double* later_increments;
    // The present macro step: its stages, and the buffers that are free again when it ends.
    std::vector<LevelStage> stages;
    std::vector<double> output_step_indexes;  // The time of each stage's output.
    std::vector<double*> spare_fields;

    int get_stage_count() const { return static_cast<int>(stages.size()); }
  };

  // Leaves the temperatures in `earlier`.
  void load_levels();
  double* allocate_field();
  double* acquire_field(Level& level);
  // Calls visit(row, column index of its first value) for each row of the tile's state.
  template <typename Visitor>
  void visit_state_rows(const Level& level, const Visitor& visit) const;

  // These append to the level's stages, and return the field that will hold the result.
  double* plan_macro_step(Level& level, StepInterval steps, const LevelTrajectory& above);
  double* plan_method(Level& level, const StabilizedMethod& method, StepInterval steps,
                      double* start, const LevelTrajectory& above);
  double get_mean_current_scale(StepInterval steps);

  // Runs the stages of plan_level(level) for every level, and leaves the results in `earlier` and
  // `earlier_increments`. Returns what advance_levels does.
  template <typename Function>
  int run_levels(const LevelTrajectory& above, const Function& plan_level);
  // Returns the physics cell updates.
  int64_t compute_span(const Level& level, int64_t stage_index, RowSpan span) const;
  // Calls visit_result(span) when the last stage has computed that span.
  template <typename Visitor>
  void run_unsplit_stages(const Level& level, const Visitor& visit_result);
  Sweep make_sweep(const Level& level, const LevelTrajectory& above);
  void run_split_stages(const LevelTrajectory& above);
  bool compute_vertical_increments(size_t index, const Region& region);

  LevelPartition& partition_;
  MultirateSolve& solve_;
  std::vector<Level> levels_;
  std::vector<double*> spare_fields_;
  int64_t earlier_index_;
  int64_t later_index_;
  // Most levels take the same steps, and on a thin grid the mean costs more than the stages.
  std::map<StepInterval, double> mean_current_scales_;
};

}  // namespace parareal::ocean_heat
