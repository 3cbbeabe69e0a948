#include "ocean_heat/coarse/mixed_layer.h"

#include <algorithm>
#include <vector>

#include "ocean_heat/coarse/multirate_limits.h"
#include "ocean_heat/tiling/boundary_values.h"
#include "ocean_heat/tiling/shifted_sweep.h"
#include "ocean_heat/tiling/time_skewing.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kMaxStepGrowthFactor = 3;
// A step combines two fields of earlier tendencies. One more pass stands for the interpolation of
// the level below, the last level's mean, and the copies of each macro step.
constexpr int kStepPassCount = 3;
// Bounds the memory of the planned steps.
constexpr size_t kMaxSweepStepCount = 1024;

}  // namespace

MixedLayer::MixedLayer(LevelPartition& partition, int64_t step_index)
    : partition_(partition),
      solve_(partition.solve),
      steps_{step_index - 1, 1},
      fields_{allocate_field(), allocate_field(), allocate_field()},
      start_(fields_[0]),
      current_(start_),
      increments_{allocate_field(), allocate_field()},
      divergences_(allocate_field()),
      scratch_(int64_t{kImplicitScratchColumnCount} * partition.mixed_level_count),
      earlier_(partition.stencil.layout.get_column_count()) {
  const Stencil& stencil = partition.subdomain.get_view().stencil;
  const double duration_s = solve_.basin.step_duration_s;
  double upper_conductance_m_s = 0;
  for (int level = 0; level < partition.mixed_level_count; ++level) {
    const HorizontalRates& rates = solve_.level_rates[level];
    const LevelCoefficients& coefficients = stencil.levels[level];
    const double explicit_rate =
        rates.total + (level == 0 ? duration_s * stencil.restoring_rate : 0);
    const double vertical_rate = duration_s * coefficients.inverse_thickness *
                                 (upper_conductance_m_s + coefficients.convective_conductance_m_s);
    upper_conductance_m_s = coefficients.convective_conductance_m_s;
    horizontal_rates_.diffusion = std::max(horizontal_rates_.diffusion, rates.diffusion);
    horizontal_rates_.advection = std::max(horizontal_rates_.advection, rates.advection);
    explicit_rate_ = std::max(explicit_rate_, explicit_rate);
    total_rate_ = std::max(total_rate_, explicit_rate + vertical_rate);
  }
  partition.subdomain.load_field(solve_.tile_state, current_);
  add_last_level(current_, 1, earlier_);
  later_ = earlier_;
}

bool MixedLayer::advance_layer(StepInterval steps, const LevelTrajectory& below) {
  const double mean_current_scale = compute_mean_forcing(solve_.basin, steps).current_scale;
  steps_ = steps;
  start_ = current_;
  std::ranges::fill(earlier_, 0.0);
  // The mean over the fine steps' start times, by linear interpolation within each step.
  const double half_weight = 0.5 / static_cast<double>(steps.count);
  double end_weight = 0;
  const size_t cycle_step_count = solve_.gang.is_split() ? kMaxSweepStepCount : kMaxSkewedStepCount;
  std::vector<PlannedStep> cycle;
  has_inversion_below_ = false;
  for (int64_t index = steps.first_index;
       index < steps.get_end_index() && !solve_.gang.is_abandoned();) {
    const int64_t count = choose_step_count(index, mean_current_scale);
    cycle.push_back(plan_step({index, count}, below));
    cycle.back().multistep.sum_weight = end_weight + half_weight * static_cast<double>(count + 1);
    end_weight = half_weight * static_cast<double>(count - 1);
    index += count;
    if (cycle.size() == cycle_step_count || index == steps.get_end_index()) {
      solve_.gang.is_split() ? run_split_steps(cycle, below) : run_unsplit_steps(cycle);
      cycle.clear();
    }
  }
  add_last_level(current_, end_weight, earlier_);
  fit_trajectory();
  return has_inversion_below_;
}

void MixedLayer::store_state(int64_t step_index) const {
  partition_.subdomain.store_field(step_index == steps_.first_index ? start_ : current_,
                                   solve_.tile_state);
}

double* MixedLayer::allocate_field() {
  const int64_t cell_count = partition_.subdomain.get_layout().get_cell_count();
  auto* field = partition_.arena.allocate_values<double>(cell_count);
  std::fill_n(field, cell_count, 0.0);
  return field;
}

int64_t MixedLayer::choose_step_count(int64_t step_index, double mean_current_scale) const {
  const MultirateSettings& settings = solve_.settings;
  // The first step has no history, so it is a fine step.
  double max_count =
      std::min(kMaxStepGrowthFactor * step_counts_[0],
               compute_max_mixed_step_count(solve_.basin, settings, partition_.mixed_level_count,
                                            horizontal_rates_, mean_current_scale, step_index));
  if (settings.end_grading > 0) {
    max_count = std::min(max_count,
                         static_cast<double>(solve_.end_index - step_index) / settings.end_grading);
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
      .below = partition_.get_adjacent_level(partition_.mixed_level_count - 1, below,
                                             static_cast<double>(steps.first_index), 1),
      // The second step has only the first one's increments.
      .old_increments = increments_[step_counts_[1] == 0 ? 0 : 1],
      .increments = increments_[1],
      .divergences = divergences_,
      .scratch = scratch_.data(),
      .last_level_sums = earlier_.data(),
      .sum_weight = 0};
  if (steps.count == 1) return multistep;

  // A mode that alternates in sign is stable if h * horizontal + (1 - 4 * h * damping) * vertical
  // <= 1, where `damping` weights the second difference in time of the vertical terms.
  const double horizontal_margin = std::max(0.0, 1 - count * explicit_rate_);
  const double vertical_rate = total_rate_ - explicit_rate_;
  const double damping =
      vertical_rate > horizontal_margin ? (1 - horizontal_margin / vertical_rate) / (4 * count) : 0;
  multistep.trend_weight = mean_offset / (step_counts_[0] + step_counts_[1]);
  multistep.previous_weight = damping * count / step_counts_[0];
  multistep.end_weight = mean_offset / count + damping;
  multistep.start_weight = 1 - multistep.previous_weight - multistep.end_weight;
  return multistep;
}

MixedLayer::PlannedStep MixedLayer::plan_step(StepInterval steps, const LevelTrajectory& below) {
  double* output = *std::ranges::find_if(
      fields_, [&](const double* field) { return field != start_ && field != current_; });
  const PlannedStep planned{current_, output, make_multistep(steps, below), steps};
  current_ = output;
  std::swap(increments_[0], increments_[1]);
  step_counts_ = {static_cast<double>(steps.count), step_counts_[0]};
  return planned;
}

Step MixedLayer::make_step(const PlannedStep& planned) const {
  const Basin& basin = solve_.basin;
  Step step{planned.input, planned.output, basin.step_duration_s,
            compute_mean_forcing(basin, planned.fine_steps)};
  // Advection is among the extrapolated terms, which are evaluated at the start.
  step.forcing.current_scale =
      compute_current_scale(basin, static_cast<double>(planned.fine_steps.first_index));
  return step;
}

double MixedLayer::compute_span(const PlannedStep& planned, const Step& step, RowSpan span,
                                const void* prefetch_address) {
  const Subdomain& subdomain = partition_.subdomain;
  const MultistepResult result = solve_.kernels.run_multistep_step(
      subdomain.get_view(), step, planned.multistep, span, prefetch_address);
  write_boundary_values(subdomain, {step.output, 0, partition_.mixed_level_count}, span,
                        static_cast<double>(planned.fine_steps.get_end_index()));
  has_inversion_below_ |= result.has_inversion_below;
  return solve_.cost.add_updates(
      result.update_count,
      kStepPassCount + (planned.multistep.end_weight > 0 ? kTridiagonalPassCount : 0));
}

void MixedLayer::run_unsplit_steps(std::span<const PlannedStep> steps) {
  std::array<Step, kMaxSkewedStepCount> kernel_steps;
  for (size_t index = 0; index < steps.size(); ++index)
    kernel_steps[index] = make_step(steps[index]);
  // Only the leading step finds its rows outside the cache. Each step therefore prefetches
  // its next row of one field.
  const BlockLayout& layout = partition_.subdomain.get_layout();
  const FaceVelocities& velocities = partition_.subdomain.get_view().velocities;
  const PlannedStep& second_step = steps[steps.size() > 1 ? 1 : 0];
  const auto get_prefetch_address = [&](int lag, RowSpan span) -> const void* {
    const int y_index = std::min(span.y_index + lag + 1, layout.row_count - 1);
    const int64_t index = layout.get_cell_index(span.x_begin, y_index, 0);
    const int64_t north_index =
        layout.get_cell_index(span.x_begin, std::min(y_index + 1, layout.row_count - 1), 0);
    const std::array<const void*, 8> addresses = {steps[0].input + north_index,
                                                  steps[0].multistep.old_increments + index,
                                                  divergences_ + index,
                                                  steps[0].output + index,
                                                  second_step.multistep.increments + index,
                                                  &velocities.eastward[index],
                                                  &velocities.northward[north_index],
                                                  second_step.output + index};
    return addresses[lag % addresses.size()];
  };
  double cost = 0;
  visit_skewed_spans(layout, static_cast<int>(steps.size()), [&](int index, RowSpan span) {
    cost +=
        compute_span(steps[index], kernel_steps[index], span, get_prefetch_address(index, span));
  });
  solve_.gang.report_work(cost);
}

void MixedLayer::run_split_steps(std::span<const PlannedStep> steps, const LevelTrajectory& below) {
  const int level_count = partition_.mixed_level_count;
  const auto get_input = [&](int64_t index) {
    return HaloField{index == 0 ? steps[0].input : steps[index - 1].output, 0, level_count};
  };
  const auto list_column_fields = [&](int64_t) {
    return std::vector<HaloField>{
        {increments_[0], 0, level_count}, {increments_[1], 0, level_count},
        {divergences_, 0, level_count},   {earlier_.data(), level_count - 1, 1},
        {below.earlier, level_count, 1},  {below.later, level_count, 1}};
  };
  const auto compute_region = [&](int64_t index, const Region& region) {
    const Step step = make_step(steps[index]);
    return sum_over_rows(region, [&](RowSpan span) {
      return compute_span(steps[index], step, span, /*prefetch_address=*/step.input);
    });
  };
  const Sweep sweep{std::ssize(steps), get_input, list_column_fields, compute_region};
  run_shifted_sweeps(solve_.gang, *solve_.shift_planner, partition_.subdomain, {&sweep, 1});
}

void MixedLayer::add_last_level(const double* field, double weight,
                                AlignedVector<double>& sum) const {
  const BlockLayout& layout = partition_.subdomain.get_layout();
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
