#include "scheme/machines/sweep_control.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/segments.h"
#include "scheme/selection/single_sweep_parameters.h"

namespace parareal {
namespace {

// The model's prediction weighs as much as the measurements of this fraction of the run.
constexpr double kPredictionWeightFraction = 1.0 / 32;
// Jumps below the prediction may come from a calm season or from short first steps. They count from
// the first fraction of the run on, and in full from the second.
constexpr double kFirstTrustedFraction = 0.2;
constexpr double kFullyTrustedFraction = 0.6;
// The budget that is reserved for unmeasured jumps, relative to their estimate.
constexpr double kSafetyFactor = 1.4;
// Each accepted segment widens the window by this many segments.
constexpr int kWindowGrowthFactor = 1;
// An extension crosses every link of the window, so the window moves in few steps.
constexpr int kExtensionsPerWindow = 8;

// Measurement k has the weight 2 k - 1, so the first n weigh n^2 together. Later ones weigh more,
// because the start of a run is not typical.
double count_measurements(const pb::SweepControl& control) {
  double total_weight = 0;
  for (const auto& level : control.levels()) total_weight += level.weight();
  return std::sqrt(total_weight);
}

int count_remaining_segments(const pb::Problem& problem, int slice_index) {
  return count_segments(problem, slice_index, problem.slice_count());
}

// The predicted levels, corrected by the measurements. Nearer levels have a larger weight.
std::vector<SweepLevel> estimate_levels(const pb::Problem& problem,
                                        const pb::SweepControl& control) {
  const auto& predictions = problem.scheme().single_sweep().levels();
  std::vector<SweepLevel> levels(predictions.begin(), predictions.end());
  if (count_measurements(control) == 0) return levels;
  const double fraction = count_measurements(control) / get_segment_count(problem);
  const double confidence = fraction / (fraction + kPredictionWeightFraction);
  const double trust = std::clamp(
      (fraction - kFirstTrustedFraction) / (kFullyTrustedFraction - kFirstTrustedFraction), 0.0,
      1.0);
  for (int level_index = 0; level_index < predictions.size(); ++level_index) {
    double weight = 0;
    double defect_ratio_sum = 0;
    double cost_ratio_sum = 0;
    for (int index = 0; index < predictions.size(); ++index) {
      const pb::SweepControl::Level& measured = control.levels(index);
      const double factor = std::ldexp(1.0, -3 * std::abs(index - level_index));
      weight += factor * measured.weight();
      defect_ratio_sum += factor * measured.jump_sum() / predictions[index].defect();
      cost_ratio_sum += factor * measured.relative_cost_sum() / predictions[index].relative_cost();
    }
    SweepLevel& level = levels[level_index];
    const double defect_ratio = defect_ratio_sum / weight;
    level.set_defect(level.defect() *
                     (1 + (defect_ratio < 1 ? trust : 1) * confidence * (defect_ratio - 1)));
    level.set_relative_cost(level.relative_cost() *
                            (1 + confidence * (cost_ratio_sum / weight - 1)));
  }
  return levels;
}

// The level for the slices from control.window_end to `end`.
std::optional<int> choose_extension_level(const pb::Problem& problem,
                                          const pb::SweepControl& control, int end,
                                          double remaining_budget) {
  const std::vector<SweepLevel> levels = estimate_levels(problem, control);
  for (int index = 0; index < std::ssize(levels); ++index) {
    remaining_budget -=
        kSafetyFactor * control.levels(index).pending_count() * levels[index].defect();
  }
  const double max_defect =
      remaining_budget / count_remaining_segments(problem, control.window_end());
  const std::optional<int> level_index =
      choose_level(levels, max_defect, problem.scheme().single_sweep().max_relative_cost());
  if (!level_index) return std::nullopt;
  // The budget that this level would leave unused pays for some slices at the next one.
  const std::optional<int> cheaper_index = find_cheaper_level(levels, *level_index, max_defect);
  if (!cheaper_index ||
      count_measurements(control) < kFirstTrustedFraction * get_segment_count(problem))
    return level_index;
  const double jump_sum =
      count_segments(problem, control.window_end(), end) * levels[*cheaper_index].defect() +
      count_remaining_segments(problem, end) * levels[*level_index].defect();
  return kSafetyFactor * jump_sum <= remaining_budget ? cheaper_index : level_index;
}

bool has_work_limit(const pb::Problem& problem) {
  return problem.scheme().single_sweep().max_work_ratio() > 0;
}

// The furthest end of the window, up to `end`, with which the run's expected work stays within
// max_work_ratio. The share of misses is estimated as if one more segment had missed, so the first
// window is affordable even if all of it is solved again.
int limit_window_end(const pb::Problem& problem, const pb::SweepControl& control,
                     const SweepLevel& level, int frontier_index, int end) {
  if (!has_work_limit(problem)) return end;
  const double slice_count = problem.slice_count();
  const double remaining_cost =
      (problem.scheme().single_sweep().max_work_ratio() - 1) * slice_count -
      control.coarse_cost_sum() - control.total_miss_count();
  const double missed_segment_count =
      control.total_miss_count() * get_segment_count(problem) / slice_count;
  const double miss_share =
      std::min(1.0, (missed_segment_count + 1) / (count_measurements(control) + 1));
  const double coarse_cost = get_coarse_time_factor(problem.scheme()) * level.relative_cost();
  // The last segment has no coarse solve, and the frontier's cannot miss.
  const int coarse_end = get_segment(problem, problem.slice_count() - 1).begin_index;
  const int frontier_end = get_segment(problem, frontier_index).end_index;
  while (end > frontier_end && coarse_cost * (std::min(end, coarse_end) - frontier_index) +
                                       miss_share * (end - frontier_end) >
                                   remaining_cost) {
    end = get_segment(problem, end - 1).begin_index;
  }
  return end > frontier_end ? end : frontier_index;
}

void add_missing_levels(const pb::Problem& problem, pb::SweepControl& control) {
  while (control.levels_size() < problem.scheme().single_sweep().levels_size())
    control.add_levels();
}

}  // namespace

void record_measurement(const pb::Problem& problem, int level_index, double jump,
                        double relative_cost, pb::SweepControl& control) {
  add_missing_levels(problem, control);
  const double weight = 2 * count_measurements(control) + 1;
  pb::SweepControl::Level& level = *control.mutable_levels(level_index);
  level.set_weight(level.weight() + weight);
  level.set_jump_sum(level.jump_sum() + weight * jump);
  level.set_relative_cost_sum(level.relative_cost_sum() + weight * relative_cost);
  level.set_pending_count(level.pending_count() - 1);
}

void record_coarse_solve(const pb::Problem& problem, int end_index, double relative_cost,
                         pb::SweepControl& control) {
  if (!has_work_limit(problem)) return;
  const int slice_count = end_index - get_segment(problem, end_index - 1).begin_index;
  control.set_coarse_cost_sum(control.coarse_cost_sum() +
                              get_coarse_time_factor(problem.scheme()) * relative_cost *
                                  slice_count);
}

void record_miss(const pb::Problem& problem, pb::SweepControl& control) {
  if (has_work_limit(problem)) control.set_total_miss_count(control.total_miss_count() + 1);
}

std::optional<int> extend_window(const pb::Problem& problem, int frontier_index, double error_bound,
                                 pb::SweepControl& control) {
  const pb::SchemeParameters& scheme = problem.scheme();
  const int width = std::min(
      scheme.max_window(),
      scheme.initial_window() +
          kWindowGrowthFactor * count_segments(problem, control.opening_index(), frontier_index));
  const int added_count = width - count_segments(problem, frontier_index, control.window_end());
  if (control.window_end() >= problem.slice_count() || added_count * kExtensionsPerWindow < width) {
    return std::nullopt;
  }
  int end = get_segment_begin(problem, find_segment_index(problem, frontier_index) + width);
  const std::optional<int> level_index = choose_extension_level(
      problem, control, end, get_budget(problem, frontier_index) - error_bound);
  if (!level_index) return std::nullopt;
  end = limit_window_end(problem, control, estimate_levels(problem, control)[*level_index],
                         frontier_index, end);
  if (end <= control.window_end()) return std::nullopt;
  pb::SweepControl::Level& level = *control.mutable_levels(*level_index);
  level.set_pending_count(level.pending_count() +
                          count_segments(problem, control.window_end(), end));
  control.set_window_end(end);
  return level_index;
}

std::optional<int> open_window(const pb::Problem& problem, int frontier_index, double error_bound,
                               pb::SweepControl& control) {
  // Only a failed coarse solve ends a sweep inside its window.
  if (frontier_index < control.window_end()) control.set_opening_index(problem.slice_count());
  if (frontier_index < control.opening_index()) return std::nullopt;
  add_missing_levels(problem, control);
  for (pb::SweepControl::Level& level : *control.mutable_levels()) level.clear_pending_count();
  const std::vector<SweepLevel> levels = estimate_levels(problem, control);
  // A shorter sweep does not repay the wait for its last fine solve.
  const int min_segment_count =
      std::max(2, std::min(problem.scheme().initial_window(), get_segment_count(problem) / 2));
  const auto can_open = [&](int index) {
    const int remaining_count = count_remaining_segments(problem, index);
    if (remaining_count < min_segment_count) return false;
    const std::optional<int> level_index =
        choose_level(levels, (get_budget(problem, index) - error_bound) / remaining_count,
                     problem.scheme().single_sweep().max_relative_cost());
    const int end = get_segment_begin(problem, find_segment_index(problem, index) + 2);
    return level_index && limit_window_end(problem, control, levels[*level_index], index, end) == end;
  };
  int index = std::max(frontier_index, problem.scheme().single_sweep().opening_index());
  while (index < problem.slice_count() && !can_open(index))
    index = get_segment(problem, index).end_index;
  control.set_opening_index(index);
  control.set_window_end(frontier_index);
  if (index > frontier_index) return std::nullopt;
  return extend_window(problem, frontier_index, error_bound, control);
}

}  // namespace parareal
