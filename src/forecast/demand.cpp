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
  // The rest of the queue can use slots only as far as its runs may start.
  const auto is_started = [](const ForecastInput& input) {
    return input.queue_position == 0 && input.copy_count == 1;
  };
  double startable_count =
      kMaxStartedRunCount - static_cast<double>(std::ranges::count_if(inputs, is_started));
  for (size_t index = 0; index < inputs.size(); ++index) {
    const pb::Job& job = inputs[index].job;
    if (job.awaits_predecessor() && run_ids.contains(job.predecessor_run_id())) continue;
    double run_count = inputs[index].copy_count;
    if (!is_started(inputs[index])) {
      run_count = std::clamp(startable_count, 0.0, run_count);
      startable_count -= run_count;
    }
    demand.usable_slot_count += static_cast<int>(
        std::lround(run_count * count_usable_slots(inputs[index], costs, runs[index])));
    demand.max_slots_per_solve =
        std::max({demand.max_slots_per_solve, job.problem().slots_per_solve(), 1});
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
