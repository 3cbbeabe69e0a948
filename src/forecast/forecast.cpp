// Applies the scheduler's compute_slot_shares to the runs' requests, advances to the next end of
// any run's chain or tasks, and repeats. Elapsed time is no input, so waiting cannot count as work.
#include "forecast/forecast.h"

#include <algorithm>
#include <cmath>

#include "forecast/run_model.h"
#include "protocol/runs/storage_estimate.h"

namespace parareal {
namespace {

// A gang's efficiency depends on its share, and its share on its efficiency.
constexpr int kAllocationIterationCount = 3;
// Events within this factor of the next one share an allocation, which bounds the running time.
constexpr double kEventGroupingFactor = 1.01;
constexpr double kDefaultFineSolveS = 1;

void assign_shares(const std::vector<RunModel*>& runs, int slot_count) {
  std::vector<RunRequests> requests(runs.size());
  std::ranges::transform(runs, requests.begin(), &RunModel::make_requests);
  const std::vector<SlotShare> shares = compute_slot_shares(requests, slot_count);
  for (size_t index = 0; index < runs.size(); ++index) runs[index]->set_share(shares[index]);
}

void finish_runs(std::span<RunModel> models, int slot_count) {
  std::vector<RunModel*> runs;
  for (RunModel& model : models) {
    if (model.has_work()) runs.push_back(&model);
  }
  double time_s = 0;
  while (!runs.empty()) {
    for (int iteration = 0; iteration < kAllocationIterationCount; ++iteration)
      assign_shares(runs, slot_count);
    const double interval_s =
        kEventGroupingFactor *
        std::ranges::min(runs, {}, &RunModel::get_time_to_next_event_s)->get_time_to_next_event_s();
    // Only a peer's demand of absurd size leaves every run without a share.
    if (!std::isfinite(interval_s) || interval_s <= 0) return;
    for (RunModel* run : runs) run->advance(time_s, interval_s);
    time_s += interval_s;
    std::erase_if(runs, [](const RunModel* run) { return !run->has_work(); });
  }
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

}  // namespace

std::vector<RunForecast> compute_forecast(std::span<const ForecastInput> inputs,
                                          int solve_slot_count, const CostSnapshot& costs) {
  const double mean_solve_s = compute_mean_fine_solve_s(inputs, costs);
  std::vector<RunForecast> forecasts;
  std::vector<RunModel> models;
  for (const ForecastInput& input : inputs) {
    const pb::Problem& problem = input.job.problem();
    const double measured_solve_s = estimate_fine_solve_s(input, costs);
    const double solve_s = measured_solve_s > 0 ? measured_solve_s : mean_solve_s;
    const double accepted_share = static_cast<double>(input.accepted_count) / problem.slice_count();
    models.emplace_back(input, costs, solve_s);
    forecasts.push_back({.is_measured = measured_solve_s > 0,
                         .serial_s = solve_s * problem.slice_count(),
                         .work_ratio = std::lerp(estimate_remaining_work_ratio(input),
                                                 input.work_ratio, accepted_share),
                         .result_size_bytes = problem.state_size_bytes() * problem.slice_count(),
                         .storage_size_bytes = estimate_storage_bytes(problem)});
  }
  finish_runs(models, std::max(solve_slot_count, 1));
  for (size_t index = 0; index < models.size(); ++index)
    forecasts[index].remaining_s = models[index].get_finish_time_s();
  return forecasts;
}

double get_makespan_s(std::span<const RunForecast> runs) {
  return runs.empty() ? 0 : std::ranges::max(runs, {}, &RunForecast::remaining_s).remaining_s;
}

}  // namespace parareal
