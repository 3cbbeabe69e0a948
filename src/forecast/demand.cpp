#include "forecast/demand.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "common/limits.h"
#include "forecast/run_model.h"

namespace parareal {
namespace {

constexpr int kMaxSlotCountPerRun = 100'000;

// Of one of the runs for which `input` stands.
int count_usable_slots(ForecastInput input, const CostSnapshot& costs,
                       const RunForecast& forecast) {
  const pb::Problem& problem = input.job.problem();
  input.copy_count = 1;
  const RunModel model(input, costs, forecast.serial_s / problem.slice_count());
  if (!model.has_work()) return 0;
  const RunRequests requests = model.make_requests();
  const double count = compute_slot_shares({&requests, 1}, kMaxSlotCountPerRun)[0].get_total();
  return std::max({static_cast<int>(std::lround(count)), problem.slots_per_solve(), 1});
}

}  // namespace

Demand estimate_demand(std::span<const ForecastInput> inputs, const CostSnapshot& costs,
                       int storage_node_count, std::optional<double> timeout_s) {
  const std::vector<RunForecast> runs =
      compute_forecast(inputs, std::numeric_limits<int>::max(), costs, storage_node_count);
  std::set<std::string_view> run_ids;
  for (const ForecastInput& input : inputs) run_ids.insert(input.run_id);
  Demand demand;
  demand.slot_counts.resize(inputs.size());
  // The rest of the queue can use slots only as far as its runs may start.
  const auto is_started = [](const ForecastInput& input) {
    return input.queue_position == 0 && input.copy_count == 1;
  };
  const auto is_blocked = [&](const ForecastInput& input) {
    return input.blocked_share >= 1 ||
           (input.job.awaits_predecessor() && run_ids.contains(input.job.predecessor_run_id()));
  };
  double startable_count = kMaxStartedRunCount;
  for (const ForecastInput& input : inputs)
    startable_count -= is_started(input) && !is_blocked(input);
  for (size_t index = 0; index < inputs.size(); ++index) {
    const pb::Job& job = inputs[index].job;
    if (is_blocked(inputs[index])) continue;
    double run_count = inputs[index].copy_count * (1 - inputs[index].blocked_share);
    if (!is_started(inputs[index])) {
      run_count = std::clamp(startable_count, 0.0, run_count);
      startable_count -= run_count;
    }
    demand.slot_counts[index] = static_cast<int>(
        std::lround(run_count * count_usable_slots(inputs[index], costs, runs[index])));
    demand.usable_slot_count += demand.slot_counts[index];
    demand.max_slots_per_solve =
        std::max({demand.max_slots_per_solve, job.problem().slots_per_solve(), 1});
  }
  // Only a task reports that its part is still lost, so one solve's slots remain for such runs.
  const auto stalled = std::ranges::find_if(inputs, [&](const ForecastInput& input) {
    return is_started(input) && input.blocked_share >= 1 && !input.job.awaits_predecessor();
  });
  if (demand.usable_slot_count == 0 && stalled != inputs.end()) {
    demand.usable_slot_count = demand.max_slots_per_solve =
        demand.slot_counts[stalled - inputs.begin()] =
            std::max(stalled->job.problem().slots_per_solve(), 1);
  }
  if (std::ranges::all_of(runs, &RunForecast::is_measured)) {
    demand.min_duration_s = get_makespan_s(runs);
  } else if (std::ranges::none_of(runs, &RunForecast::is_measured)) {
    return demand;
  }
  if (!timeout_s || get_makespan_s(runs) > std::max(*timeout_s, 0.0)) return demand;

  int lower_count = demand.max_slots_per_solve;
  int upper_count = demand.usable_slot_count;
  while (lower_count < upper_count) {
    const int count = std::midpoint(lower_count, upper_count);
    if (get_makespan_s(compute_forecast(inputs, count, costs, storage_node_count)) <= *timeout_s) {
      upper_count = count;
    } else {
      lower_count = count + 1;
    }
  }
  demand.required_slot_count = upper_count;
  return demand;
}

}  // namespace parareal
