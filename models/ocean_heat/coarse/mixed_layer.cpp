#include "ocean_heat/coarse/mixed_layer.h"

#include <algorithm>

#include "ocean_heat/coarse/algebra_cost.h"

namespace parareal::ocean_heat {
namespace {

// The step times a rate must stay below these: the explicit part's stability region holds a disc
// of radius 0.66 for upwind advection and, with a margin, the interval [-1.8, 0] for diffusion.
constexpr double kMaxAdvectionNumber = 0.66;
constexpr double kMaxDiffusionNumber = 0.9;
constexpr double kMaxStepGrowthFactor = 3;
// A step combines two fields of earlier tendencies. One more pass stands for the interpolation of
// the level below, the last level's mean, and the copies of each macro step.
constexpr int kStepPassCount = 3;

}  // namespace

MixedLayer::MixedLayer(const Basin& parent, const Kernels& kernels,
                       const MultirateSettings& settings, int level_count,
                       std::span<const double> state, StepInterval solve_steps)
    : range_(parent, kernels, 0, level_count),
      settings_(settings),
      exchange_rates_(kernels.compute_exchange_rates(range_.get_basin())),
      solve_end_index_(solve_steps.get_end_index()),
      steps_{solve_steps.first_index - 1, 1},
      current_(range_.load_field(state)),
      next_(current_.size()),
      increments_{next_, next_},
      divergences_(current_.size()),
      scratch_(int64_t{kImplicitScratchColumnCount} * level_count),
      earlier_(parent.stencil.layout.get_column_count()) {
  add_last_level(current_, 1, earlier_);
  later_ = earlier_;
}

bool MixedLayer::advance_layer(StepInterval steps, const LevelTrajectory& below) {
  const double mean_current_scale = compute_mean_forcing(range_.get_parent(), steps).current_scale;
  steps_ = steps;
  start_ = current_;
  std::ranges::fill(earlier_, 0.0);
  // The mean over the fine steps' start times, by linear interpolation within each step.
  const double half_weight = 0.5 / static_cast<double>(steps.count);
  double end_weight = 0;
  for (int64_t index = steps.first_index; index < steps.get_end_index();) {
    const int64_t count = choose_step_count(index, mean_current_scale);
    add_last_level(current_, end_weight + half_weight * static_cast<double>(count + 1), earlier_);
    end_weight = half_weight * static_cast<double>(count - 1);
    if (run_step({index, count}, below) && range_.get_basin().mixing.has_convection()) return true;
    index += count;
  }
  add_last_level(current_, end_weight, earlier_);
  fit_trajectory();
  return false;
}

void MixedLayer::store_state(int64_t step_index, std::span<double> state) const {
  range_.store_field(step_index == steps_.first_index ? start_ : current_, state);
}

int64_t MixedLayer::choose_step_count(int64_t step_index, double mean_current_scale) const {
  const Basin& basin = range_.get_basin();
  const HorizontalRates& rates = range_.get_horizontal_rates();
  const double damping_rate = rates.diffusion + range_.get_exchange_rate() +
                              basin.step_duration_s * basin.stencil.restoring_rate;
  double max_count = std::min({
      1 / (mean_current_scale * rates.advection / kMaxAdvectionNumber +
           damping_rate / kMaxDiffusionNumber),
      settings_.mixed_layer.compute_max_step_count(basin, step_index),
      settings_.mixed_layer.max_courant_number / rates.advection,
      // The first step has no history, so it is a fine step.
      kMaxStepGrowthFactor * step_counts_[0],
  });
  if (settings_.end_grading > 0) {
    max_count = std::min(
        max_count, static_cast<double>(solve_end_index_ - step_index) / settings_.end_grading);
  }
  return divide_evenly(steps_.get_end_index() - step_index, max_count);
}

// The h fine steps sample the tendency (h - 1) / 2 steps after the start, on average. The explicit
// terms are extrapolated to that time with the slope over the last two steps, which doubles the
// stable interval of the Adams-Bashforth method. The vertical terms are interpolated to it.
MultistepStep MixedLayer::make_multistep(StepInterval steps, const LevelTrajectory& below) {
  const auto count = static_cast<double>(steps.count);
  const double mean_offset = (count - 1) / 2;
  MultistepStep multistep{
      .step_count = count,
      .trend_weight = 0,
      .previous_weight = 0,
      .start_weight = 1,
      .end_weight = 0,
      .below = range_.get_level_below(below, static_cast<double>(steps.first_index), 1),
      .increments = increments_[1].data(),
      .divergences = divergences_.data(),
      .scratch = scratch_.data()};
  if (steps.count == 1) return multistep;

  // A mode that alternates in sign is stable if h * horizontal + (1 - 4 * h * damping) * vertical
  // <= 1, where `damping` weights the second difference in time of the vertical terms.
  const double duration_s = range_.get_basin().step_duration_s;
  const double horizontal_margin =
      std::max(0.0, 1 - count * duration_s * exchange_rates_.horizontal);
  const double vertical_rate = duration_s * (exchange_rates_.total - exchange_rates_.horizontal);
  const double damping =
      vertical_rate > horizontal_margin ? (1 - horizontal_margin / vertical_rate) / (4 * count) : 0;
  multistep.trend_weight = mean_offset / (step_counts_[0] + step_counts_[1]);
  multistep.previous_weight = damping * count / step_counts_[0];
  multistep.end_weight = mean_offset / count + damping;
  multistep.start_weight = 1 - multistep.previous_weight - multistep.end_weight;
  return multistep;
}

bool MixedLayer::run_step(StepInterval steps, const LevelTrajectory& below) {
  const Basin& parent = range_.get_parent();
  Step step{current_.data(), next_.data(), parent.step_duration_s,
            compute_mean_forcing(parent, steps)};
  // Advection is among the extrapolated terms, which are evaluated at the start.
  step.forcing.current_scale =
      compute_current_scale(parent, static_cast<double>(steps.first_index));
  const MultistepStep multistep = make_multistep(steps, below);
  const MultistepResult result =
      range_.get_kernels().run_multistep_step(range_.get_basin(), step, multistep);
  const int pass_count = kStepPassCount + (multistep.end_weight > 0 ? kTridiagonalPassCount : 0);
  update_count_ += result.update_count + compute_algebra_cost(pass_count, result.update_count);
  current_.swap(next_);
  if (step_counts_[0] == 0) increments_[0] = increments_[1];
  increments_[0].swap(increments_[1]);
  step_counts_ = {static_cast<double>(steps.count), step_counts_[0]};
  return result.has_inversion_below;
}

void MixedLayer::add_last_level(const AlignedVector<double>& field, double weight,
                                AlignedVector<double>& sum) const {
  const BlockLayout& layout = range_.get_basin().stencil.layout;
  const double* last_level = &field[int64_t{layout.level_count - 1} * kBlockWidth];
  for (int64_t column = 0; column < layout.get_column_count(); column += kBlockWidth) {
    const double* block = last_level + layout.get_surface_index(column);
    for (int lane = 0; lane < kBlockWidth; ++lane) sum[column + lane] += weight * block[lane];
  }
}

void MixedLayer::fit_trajectory() {
  std::ranges::fill(later_, 0.0);
  add_last_level(current_, 1, later_);
  add_last_level(start_, -1, later_);
  const auto count = static_cast<double>(steps_.count);
  const double mean_fraction = (count - 1) / (2 * count);
  for (size_t column = 0; column < later_.size(); ++column) {
    earlier_[column] -= mean_fraction * later_[column];
    later_[column] += earlier_[column];
  }
}

}  // namespace parareal::ocean_heat
