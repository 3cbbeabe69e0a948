// Applies the scheduler's compute_slot_shares to the runs' requests, advances to the next end of
// any run's chain or tasks, and repeats. Elapsed time is no input, so waiting cannot count as work.
#include "forecast/forecast.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <string_view>
#include <unordered_map>

#include "forecast/queue_delays.h"
#include "forecast/run_groups.h"
#include "forecast/run_model.h"
#include "protocol/runs/storage_estimate.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

// A gang's efficiency depends on its share, and its share on its efficiency.
constexpr int kAllocationIterationCount = 3;
// The end of one of more runs hardly changes the others' shares, so one iteration suffices.
constexpr size_t kMaxIteratedRunCount = 48;
// Events within this factor of the next one share an allocation, which bounds the running time.
constexpr double kEventGroupingFactor = 1.01;
constexpr double kDefaultFineSolveS = 1;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

void assign_shares(const std::vector<RunModel*>& runs, int slot_count, double time_s) {
  std::vector<RunRequests> requests(runs.size());
  std::ranges::transform(runs, requests.begin(),
                         [&](const RunModel* run) { return run->make_requests(time_s); });
  const std::vector<SlotShare> shares = compute_slot_shares(requests, slot_count);
  for (size_t index = 0; index < runs.size(); ++index) runs[index]->set_share(shares[index]);
}

// For each input, the index of the one that it awaits.
using PredecessorIndexes = std::vector<std::optional<size_t>>;

PredecessorIndexes find_predecessor_indexes(std::span<const ForecastInput> inputs) {
  std::unordered_map<std::string_view, size_t> indexes_by_run_id;
  for (size_t index = 0; index < inputs.size(); ++index)
    indexes_by_run_id.try_emplace(inputs[index].run_id, index);
  PredecessorIndexes predecessor_indexes(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const pb::Job& job = inputs[index].job;
    const auto entry = indexes_by_run_id.find(job.predecessor_run_id());
    if (job.awaits_predecessor() && entry != indexes_by_run_id.end())
      predecessor_indexes[index] = entry->second;
  }
  return predecessor_indexes;
}

// Infinite while the predecessor has work.
double get_start_time_s(std::span<const RunModel> models, std::optional<size_t> predecessor_index) {
  if (!predecessor_index) return 0;
  const RunModel& predecessor = models[*predecessor_index];
  return predecessor.has_work() ? kInfinity : predecessor.get_finish_time_s();
}

// Advances the models at `indexes` until they have no work.
void finish_runs(std::span<const ForecastInput> inputs, std::span<RunModel> models,
                 std::span<const size_t> indexes, int slot_count) {
  const PredecessorIndexes predecessor_indexes = find_predecessor_indexes(inputs);
  double time_s = 0;
  while (true) {
    std::vector<RunModel*> runs;
    double interval_s = kInfinity;
    for (const size_t index : indexes) {
      if (!models[index].has_work()) continue;
      const double delay_s = get_start_time_s(models, predecessor_indexes[index]) - time_s;
      if (delay_s > 0) {
        interval_s = std::min(interval_s, delay_s);
      } else {
        runs.push_back(&models[index]);
      }
    }
    const int iteration_count =
        time_s > 0 && runs.size() > kMaxIteratedRunCount ? 1 : kAllocationIterationCount;
    for (int iteration = 0; iteration < iteration_count && !runs.empty(); ++iteration)
      assign_shares(runs, slot_count, time_s);
    for (const RunModel* run : runs)
      interval_s = std::min(interval_s, kEventGroupingFactor * run->get_time_to_next_event_s());
    // All runs have ended, or a peer's demand of absurd size leaves every run without a share.
    if (!std::isfinite(interval_s) || interval_s <= 0) return;
    for (RunModel* run : runs) run->advance(time_s, interval_s);
    time_s += interval_s;
  }
}

std::vector<double> compute_finish_times_s(std::span<const ForecastInput> inputs,
                                           std::span<RunModel> models, int slot_count,
                                           int64_t now_ms) {
  std::vector<RunSize> sizes;
  for (const RunModel& model : models) sizes.push_back(model.estimate_size(slot_count));
  const std::vector<size_t> group_indexes = group_similar_runs(inputs, sizes, now_ms);
  std::vector<size_t> modeled_indexes;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const size_t group_index = group_indexes[index];
    if (group_index == index) {
      modeled_indexes.push_back(index);
      continue;
    }
    const double work_s = std::max(inputs[index].copy_count, 1.0) * sizes[index].work_s;
    RunModel& group = models[group_index];
    group.set_copy_count(group.get_copy_count() + work_s / sizes[group_index].work_s);
  }
  finish_runs(inputs, models, modeled_indexes, slot_count);
  std::vector<double> times_s = compute_earliest_ends_s(inputs, sizes, slot_count, now_ms);
  for (size_t index = 0; index < inputs.size(); ++index)
    times_s[index] = std::max(times_s[index], models[group_indexes[index]].get_finish_time_s());
  return times_s;
}

// From the step time of `input` or of its nearest predecessor that has one; otherwise 0.
double estimate_inherited_solve_s(std::span<const ForecastInput> inputs,
                                  const PredecessorIndexes& predecessor_indexes,
                                  const ForecastInput& input, const CostSnapshot& costs) {
  const auto get_steps_per_slice = [](const ForecastInput& run) {
    return static_cast<double>(run.job.problem().step_count()) / run.job.problem().slice_count();
  };
  const ForecastInput* source = &input;
  for (size_t depth = 0; depth < inputs.size(); ++depth) {
    if (const double solve_s = estimate_fine_solve_s(*source, costs); solve_s > 0)
      return solve_s * (get_steps_per_slice(input) / get_steps_per_slice(*source));
    const std::optional<size_t> index = predecessor_indexes[source - inputs.data()];
    if (!index) break;
    source = &inputs[*index];
  }
  return 0;
}

double compute_mean_fine_solve_s(std::span<const ForecastInput> inputs, const CostSnapshot& costs) {
  double total_s = 0;
  int measured_count = 0;
  for (const ForecastInput& input : inputs) {
    const double solve_s = estimate_fine_solve_s(input, costs);
    total_s += solve_s;
    measured_count += solve_s > 0;
  }
  return measured_count > 0 ? total_s / measured_count : kDefaultFineSolveS;
}

// Two copies of each output and its diagnostics and, unless the run is sequential, of a start state
// or coarse state.
double estimate_saved_bytes(const pb::Problem& problem) {
  const int state_count =
      (get_method(problem) == Method::kSequential ? 1 : 2) * problem.slice_count();
  return 2.0 * static_cast<double>(state_count * problem.state_size_bytes() +
                                   problem.output_plan().size_bytes());
}

// The links serve the runs in the order in which they would otherwise end.
void apply_storage_bandwidth(std::vector<RunForecast>& forecasts) {
  std::vector<RunForecast*> runs;
  runs.reserve(forecasts.size());
  for (RunForecast& forecast : forecasts) runs.push_back(&forecast);
  std::ranges::stable_sort(runs, {}, &RunForecast::remaining_s);
  double transfer_s = 0;
  for (RunForecast* run : runs) {
    transfer_s += run->storage_transfer_s;
    run->remaining_s = std::max(run->remaining_s, transfer_s);
  }
}

}  // namespace

std::vector<RunForecast> compute_forecast(std::span<const ForecastInput> inputs,
                                          int solve_slot_count, const CostSnapshot& costs,
                                          int storage_node_count) {
  const double mean_solve_s = compute_mean_fine_solve_s(inputs, costs);
  const PredecessorIndexes predecessor_indexes = find_predecessor_indexes(inputs);
  std::vector<RunForecast> forecasts;
  std::vector<RunModel> models;
  for (const ForecastInput& input : inputs) {
    const pb::Problem& problem = input.job.problem();
    const double measured_solve_s =
        estimate_inherited_solve_s(inputs, predecessor_indexes, input, costs);
    const double solve_s = measured_solve_s > 0 ? measured_solve_s : mean_solve_s;
    const double accepted_share = static_cast<double>(input.accepted_count) / problem.slice_count();
    models.emplace_back(input, costs, solve_s);
    forecasts.push_back({.is_measured = measured_solve_s > 0,
                         .serial_s = solve_s * problem.slice_count(),
                         .work_ratio = std::lerp(estimate_remaining_work_ratio(input),
                                                 input.work_ratio, accepted_share),
                         .result_size_bytes = problem.state_size_bytes() * problem.slice_count(),
                         .storage_size_bytes = estimate_storage_bytes(input.job)});
    if (storage_node_count == 0) continue;
    forecasts.back().storage_transfer_s = input.copy_count * (1 - accepted_share) *
                                          estimate_saved_bytes(problem) /
                                          (storage_node_count * costs.transfer_bytes_per_s);
  }
  const std::vector<double> times_s =
      compute_finish_times_s(inputs, models, std::max(solve_slot_count, 1), costs.wall_time_ms);
  for (size_t index = 0; index < models.size(); ++index)
    forecasts[index].remaining_s = times_s[index];
  apply_storage_bandwidth(forecasts);
  return forecasts;
}

double get_makespan_s(std::span<const RunForecast> runs) {
  return runs.empty() ? 0 : std::ranges::max(runs, {}, &RunForecast::remaining_s).remaining_s;
}

}  // namespace parareal
