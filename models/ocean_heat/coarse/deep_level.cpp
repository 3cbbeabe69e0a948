#include "ocean_heat/coarse/deep_level.h"

#include <utility>
#include <vector>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/stabilized_method.h"

namespace parareal::ocean_heat {
namespace {

// A stage interpolates two adjacent levels in time, and combines its result with two other fields.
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

Step make_step(const double* input, double* output, double duration_s, double current_scale) {
  Step step{input, output, duration_s, {}};
  step.forcing.current_scale = current_scale;
  return step;
}

}  // namespace

DeepLevel::DeepLevel(const Basin& parent, const Kernels& kernels, int level,
                     double max_courant_number, std::span<const double> state, int64_t step_index)
    : range_(parent, kernels, level, 1),
      max_courant_number_(max_courant_number),
      wet_cell_count_(range_.get_basin().grid.count_wet_cells()),
      later_(range_.load_field(state)),
      earlier_(later_),
      later_index_(step_index),
      earlier_index_(step_index - 1) {}

void DeepLevel::estimate_trend(const LevelTrajectory& above, const LevelTrajectory& below) {
  const Basin& parent = range_.get_parent();
  const auto step_index = static_cast<double>(later_index_);
  // An Euler step with the weight -1 goes back to earlier_index_.
  run_stage(make_step(later_.data(), earlier_.data(), parent.step_duration_s,
                      compute_current_scale(parent, step_index)),
            {.previous = later_.data(),
             .euler_weight = 1,
             .start = later_.data(),
             .weight = -1,
             .above = range_.get_level_above(above, step_index, 1),
             .below = range_.get_level_below(below, step_index, 1)});
}

bool DeepLevel::advance_level(StepInterval steps, const LevelTrajectory& above,
                              const LevelTrajectory& below, Buffers& buffers) {
  const double max_count = max_courant_number_ / range_.get_horizontal_rates().advection;
  bool has_inversion = false;
  for (int64_t index = steps.first_index; index < steps.get_end_index();) {
    const int64_t count = divide_evenly(steps.get_end_index() - index, max_count);
    const bool is_first = index == steps.first_index;
    if (!is_first) buffers.start = earlier_;
    has_inversion |=
        run_step({index, count}, is_first ? later_ : buffers.start, above, below, buffers);
    index += count;
  }
  earlier_.swap(later_);
  earlier_index_ = std::exchange(later_index_, steps.get_end_index());
  return has_inversion;
}

bool DeepLevel::run_step(StepInterval steps, const AlignedVector<double>& start,
                         const LevelTrajectory& above, const LevelTrajectory& below,
                         Buffers& buffers) {
  const Basin& parent = range_.get_parent();
  const HorizontalRates& rates = range_.get_horizontal_rates();
  if (std::exchange(buffers.averaged_steps, steps) != steps) {
    buffers.mean_current_scale = compute_mean_forcing(parent, steps).current_scale;
  }
  const double mean_current_scale = buffers.mean_current_scale;
  const StabilizedMethod method =
      choose_stabilized_method(steps.count, mean_current_scale * rates.advection,
                               rates.diffusion + range_.get_exchange_rate());
  const std::vector<double> current_scales =
      compute_stage_current_scales(parent, method, steps, mean_current_scale);

  bool has_inversion = false;
  const double* previous = start.data();
  const double* input = start.data();
  for (size_t index = 0; index < method.stages.size(); ++index) {
    const bool is_last = index + 1 == method.stages.size();
    double* output = is_last ? earlier_.data() : buffers.stages[index % 2].data();
    const double step_index = static_cast<double>(steps.first_index) + method.stages[index].time;
    has_inversion |= run_stage(
        make_step(input, output, method.substep * parent.step_duration_s, current_scales[index]),
        {.previous = previous,
         .euler_weight = method.stages[index].euler_weight,
         .start = start.data(),
         .weight = is_last ? method.weight : 1,
         .above = range_.get_level_above(above, step_index, method.substep),
         .below = range_.get_level_below(below, step_index, method.substep)});
    previous = std::exchange(input, output);
  }
  return has_inversion;
}

void DeepLevel::store_state(int64_t step_index, std::span<double> state) const {
  range_.store_field(step_index == later_index_ ? later_ : earlier_, state);
}

bool DeepLevel::run_stage(const Step& step, const LevelStage& stage) {
  update_count_ += wet_cell_count_ + compute_algebra_cost(kStagePassCount, wet_cell_count_);
  return range_.get_kernels().run_level_stage(range_.get_basin(), step, stage);
}

}  // namespace parareal::ocean_heat
