#include "ocean_heat/coarse/deep_levels.h"

#include <algorithm>
#include <array>
#include <utility>

#include "ocean_heat/tiling/boundary_values.h"
#include "ocean_heat/tiling/time_skewing.h"

namespace parareal::ocean_heat {
namespace {

// A stage combines its result with two vertical increments and two other fields.
constexpr int kStagePassCount = 4;

// The currents' scale at each stage, shifted so that the method transports as far as the fine
// steps.
std::vector<double> compute_stage_current_scales(const Basin& basin, const StabilizedMethod& method,
                                                 StepInterval steps, double mean_scale) {
  std::vector<double> scales;
  scales.reserve(method.stages.size());
  for (const StabilizedMethod::Stage& stage : method.stages) {
    scales.push_back(
        compute_current_scale(basin, static_cast<double>(steps.first_index) + stage.time));
  }
  const double integral =
      method.integrate_scalar(0.0, [&](size_t index, double) { return scales[index]; });
  for (double& scale : scales) scale += mean_scale - integral / static_cast<double>(steps.count);
  return scales;
}

}  // namespace

DeepLevels::DeepLevels(LevelPartition& partition, int64_t step_index, const LevelTrajectory& above)
    : partition_(partition),
      solve_(partition.solve),
      earlier_index_(step_index - 1),
      later_index_(step_index) {
  load_levels();
  for (size_t index = 0; index < levels_.size(); ++index)
    compute_vertical_increments(index, partition_.subdomain.get_tile());
  // One Euler step backward stands for the previous macro step.
  const StabilizedMethod euler_step{
      .stages = {{.time = 0, .euler_weight = 1}}, .substep = 1, .weight = 1};
  run_levels(above, [&](Level& level) {
    std::swap(level.earlier_increments, level.later_increments);
    level.later = level.earlier;
    double* result = plan_method(level, euler_step, {step_index, 1}, level.later, above);
    level.stages[0].weight = -1;
    level.output_step_indexes[0] = static_cast<double>(earlier_index_);
    level.stages[0].earlier_increments = level.later_increments;
    return result;
  });
}

int DeepLevels::advance_levels(StepInterval steps, const LevelTrajectory& above) {
  mean_current_scales_.clear();
  const int inverted_level = run_levels(above, [&](Level& level) {
    level.spare_fields.push_back(level.earlier);
    return plan_macro_step(level, steps, above);
  });
  for (Level& level : levels_) {
    std::swap(level.earlier, level.later);
    std::swap(level.earlier_increments, level.later_increments);
  }
  earlier_index_ = std::exchange(later_index_, steps.get_end_index());
  return inverted_level;
}

void DeepLevels::store_state(int64_t step_index) const {
  for (const Level& level : levels_) {
    const double* field = step_index == later_index_ ? level.later : level.earlier;
    visit_state_rows(level, [&](std::span<double> row, int64_t column_index) {
      const double* level_counts = &partition_.stencil.level_counts[column_index];
      const double level_index = level.view.level;
      for (size_t index = 0; index < row.size(); ++index) {
        const double value = field[column_index + index];
        row[index] = level_counts[index] > level_index ? value : 0.0;
      }
    });
  }
}

void DeepLevels::load_levels() {
  const Basin& basin = solve_.basin;
  const int first_level = partition_.mixed_level_count;
  const int64_t column_count = partition_.stencil.layout.get_column_count();
  const auto copy_velocities = [&](const AlignedVector<float>& source) {
    auto* target =
        partition_.arena.allocate_values<float>((basin.grid.nz - first_level) * column_count);
    copy_window(basin.stencil.layout, source.data(), partition_.subdomain.get_window(), first_level,
                basin.grid.nz, [&](int64_t column_index, int level) {
                  return target + (level - first_level) * column_count + column_index;
                });
    return target;
  };
  const FaceVelocities& velocities = partition_.subdomain.get_parent_velocities();
  const float* eastward = copy_velocities(velocities.eastward);
  const float* northward = copy_velocities(velocities.northward);
  for (int index = 0; index < basin.grid.nz - first_level; ++index) {
    Level& level = levels_.emplace_back();
    level.view = {&partition_.stencil, first_level + index, eastward + index * column_count,
                  northward + index * column_count};
    level.earlier = allocate_field();
    level.earlier_increments = allocate_field();
    level.later_increments = allocate_field();
    visit_state_rows(level, [&](std::span<const double> row, int64_t column_index) {
      std::ranges::copy(row, level.earlier + column_index);
    });
  }
}

template <typename Visitor>
void DeepLevels::visit_state_rows(const Level& level, const Visitor& visit) const {
  const Region tile = partition_.subdomain.get_tile();
  int64_t state_index = level.view.level * tile.get_column_count();
  for (int y_index = tile.y_begin; y_index < tile.y_end; ++y_index) {
    visit(solve_.tile_state.subspan(state_index, tile.get_width()),
          partition_.stencil.layout.get_column_index(tile.x_begin, y_index));
    state_index += tile.get_width();
  }
}

double* DeepLevels::allocate_field() {
  return partition_.arena.allocate_values<double>(partition_.stencil.layout.get_column_count());
}

double* DeepLevels::acquire_field(Level& level) {
  std::vector<double*>& fields = level.spare_fields.empty() ? spare_fields_ : level.spare_fields;
  if (fields.empty()) return allocate_field();
  double* field = fields.back();
  fields.pop_back();
  return field;
}

double* DeepLevels::plan_macro_step(Level& level, StepInterval steps,
                                    const LevelTrajectory& above) {
  const int level_index = level.view.level;
  const HorizontalRates& rates = solve_.level_rates[level_index];
  const double damping_rate = rates.diffusion +
                              get_face_rate(solve_.basin, level_index, level_index) +
                              get_face_rate(solve_.basin, level_index + 1, level_index);
  const double max_count = solve_.settings.deep_levels.max_courant_number / rates.advection;
  double* field = level.later;
  for (int64_t index = steps.first_index; index < steps.get_end_index();) {
    const StepInterval part{index, divide_evenly(steps.get_end_index() - index, max_count)};
    const StabilizedMethod method = choose_stabilized_method(
        part.count, get_mean_current_scale(part) * rates.advection, damping_rate);
    double* start = std::exchange(field, plan_method(level, method, part, field, above));
    if (start != level.later) level.spare_fields.push_back(start);
    index += part.count;
  }
  return field;
}

double* DeepLevels::plan_method(Level& level, const StabilizedMethod& method, StepInterval steps,
                                double* start, const LevelTrajectory& above) {
  const std::vector<double> current_scales =
      compute_stage_current_scales(solve_.basin, method, steps, get_mean_current_scale(steps));
  double* previous = start;
  double* input = start;
  for (size_t index = 0; index < method.stages.size(); ++index) {
    const double step_index = static_cast<double>(steps.first_index) + method.stages[index].time;
    const double later_weight = get_trajectory().get_later_weight(step_index);
    double* output = previous == start ? acquire_field(level) : previous;
    const bool is_last = index + 1 == method.stages.size();
    level.output_step_indexes.push_back(
        static_cast<double>(steps.first_index) +
        (is_last ? static_cast<double>(steps.count) : method.stages[index + 1].time));
    level.stages.push_back({.input = input,
                            .output = output,
                            .duration_s = method.substep * solve_.basin.step_duration_s,
                            .current_scale = current_scales[index],
                            .earlier_increments = level.earlier_increments,
                            .later_increments = level.later_increments,
                            .earlier_weight = method.substep * (1 - later_weight),
                            .later_weight = method.substep * later_weight,
                            .above = &level == &levels_.front()
                                         ? partition_.get_adjacent_level(level.view.level, above,
                                                                         step_index, method.substep)
                                         : AdjacentLevel{},
                            .previous = previous,
                            .euler_weight = method.stages[index].euler_weight,
                            .start = start,
                            .weight = is_last ? method.weight : 1});
    previous = std::exchange(input, output);
  }
  if (previous != start) level.spare_fields.push_back(previous);
  return input;
}

double DeepLevels::get_mean_current_scale(StepInterval steps) {
  const auto [entry, is_new] = mean_current_scales_.try_emplace(steps);
  if (is_new) entry->second = compute_mean_forcing(solve_.basin, steps).current_scale;
  return entry->second;
}

// On a gang all levels advance together, to share their exchanges. Otherwise each one advances by
// itself, so that its fields stay in the cache.
template <typename Function>
int DeepLevels::run_levels(const LevelTrajectory& above, const Function& plan_level) {
  const size_t batch_size = solve_.gang.is_split() ? levels_.size() : 1;
  int inverted_level = 0;
  const auto update_increments = [&](size_t index, const Region& region) {
    if (compute_vertical_increments(index, region)) inverted_level = levels_[index].view.level + 1;
  };
  for (size_t end_index = batch_size; end_index <= levels_.size(); end_index += batch_size) {
    const std::span batch = std::span(levels_).first(end_index).last(batch_size);
    for (Level& level : batch) level.earlier = plan_level(level);
    if (solve_.gang.is_split()) {
      run_split_stages(above);
    } else {
      // A level's vertical increments need the result of the level below, which is now in the
      // cache.
      run_unsplit_stages(batch[0], [&](RowSpan span) {
        if (end_index > 1)
          update_increments(end_index - 2,
                            {span.x_begin, span.x_end, span.y_index, span.y_index + 1});
      });
    }
    for (Level& level : batch) {
      spare_fields_.insert(spare_fields_.end(), level.spare_fields.begin(),
                           level.spare_fields.end());
      level.spare_fields.clear();
      level.stages.clear();
      level.output_step_indexes.clear();
    }
  }
  for (size_t index = levels_.size() - batch_size; index < levels_.size(); ++index)
    update_increments(index, partition_.subdomain.get_tile());
  return inverted_level;
}

int64_t DeepLevels::compute_span(const Level& level, int64_t stage_index, RowSpan span) const {
  const LevelStage& stage = level.stages[stage_index];
  const int64_t update_count = solve_.kernels.run_level_stage(level.view, stage, span);
  write_boundary_values(partition_.subdomain, {stage.output, level.view.level, 1}, span,
                        level.output_step_indexes[stage_index]);
  return update_count;
}

template <typename Visitor>
void DeepLevels::run_unsplit_stages(const Level& level, const Visitor& visit_result) {
  const BlockLayout layout(solve_.basin.grid.nx, solve_.basin.grid.ny, 1);
  int64_t update_count = 0;
  for (int index = 0; index < level.get_stage_count(); index += kMaxSkewedStepCount) {
    visit_skewed_spans(layout, std::min(kMaxSkewedStepCount, level.get_stage_count() - index),
                       [&](int lag, RowSpan span) {
                         update_count += compute_span(level, index + lag, span);
                         if (index + lag + 1 == level.get_stage_count()) visit_result(span);
                       });
  }
  solve_.gang.report_work(solve_.cost.add_updates(update_count, kStagePassCount));
}

Sweep DeepLevels::make_sweep(const Level& level, const LevelTrajectory& above) {
  const auto get_input = [&level](int64_t index) {
    return HaloField{index == 0 ? level.stages[0].input : level.stages[index - 1].output,
                     level.view.level, 1};
  };
  const auto list_column_fields = [this, &level, &above](int64_t index) {
    std::vector<HaloField> fields;
    if (index == level.get_stage_count()) return fields;
    const auto add_fields = [&](std::initializer_list<double*> list) {
      for (double* values : list) fields.push_back({values, level.view.level, 1});
    };
    const LevelStage& stage = level.stages[index];
    add_fields({stage.earlier_increments, stage.later_increments});
    if (stage.start != stage.previous) add_fields({stage.start});
    if (&level == &levels_.front()) add_fields({above.earlier, above.later});
    return fields;
  };
  const auto compute_region = [this, &level](int64_t index, const Region& region) {
    return solve_.cost.add_updates(
        sum_over_rows(region, [&](RowSpan span) { return compute_span(level, index, span); }),
        kStagePassCount);
  };
  return {level.get_stage_count(), get_input, list_column_fields, compute_region};
}

void DeepLevels::run_split_stages(const LevelTrajectory& above) {
  std::vector<Sweep> sweeps;
  sweeps.reserve(levels_.size());
  for (const Level& level : levels_) sweeps.push_back(make_sweep(level, above));
  run_shifted_sweeps(solve_.gang, *solve_.shift_planner, partition_.subdomain, sweeps);
}

bool DeepLevels::compute_vertical_increments(size_t index, const Region& region) {
  const Level& level = levels_[index];
  const int level_index = level.view.level;
  // The level itself stands for a neighbour that is not a deep level.
  return solve_.kernels.compute_vertical_increments(
      level.view,
      {.above = levels_[index == 0 ? 0 : index - 1].earlier,
       .centre = level.earlier,
       .below = levels_[std::min(index + 1, levels_.size() - 1)].earlier,
       .above_weight = get_face_rate(solve_.basin, level_index, level_index),
       .below_weight = get_face_rate(solve_.basin, level_index + 1, level_index),
       .increments = level.earlier_increments},
      region);
}

}  // namespace parareal::ocean_heat
