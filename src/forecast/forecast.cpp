// A fluid model. Each run is an amount of work that can use at most work / latency slots at once,
// where latency is its duration on an unlimited cluster. Slots go to the highest priority first,
// and within one priority in proportion to these limits. The same model, applied to the time since
// each submission, estimates the work that is done but not yet accepted.
#include "forecast/forecast.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

namespace parareal {
namespace {

// The constants are fitted to `parareal-simulate night`; see docs/simulator.md.
struct MethodModel {
  double work_ratio;           // Assumed until the run has accepted slices.
  double chain_relative_cost;  // Sequential work per slice, relative to its fine solve.
  double startup_solve_count;  // Sequential fine solves that do not depend on the window.
  double max_pending_share;    // Of the run's work, that is done on slices that have not accepted.
  int transient_state_count;   // Per slice, in the links' logs while all slices iterate at once.
};
constexpr MethodModel kWindowedModel{2.4, 0.10, 7, 0.05, 0};
constexpr MethodModel kMultilevelModel{1.4, 0.087, 3, 0.12, 0};
constexpr MethodModel kLatencyModel{2.8, 0.0007, 2.2, 1, 16};
// Demand and capacity combine as a norm of this order. Where they are close, runs wait for each
// other at their start and leave slots idle at their end, which a plain minimum would ignore.
constexpr double kContentionOrder = 6;
// The assumed work ratio weighs as much as this many accepted slices.
constexpr double kPriorSliceCount = 32;
// The initial transient costs kTransientSolveCount more solves, half of them in the first
// kTransientSliceCount slices. They are left out of the measured work ratio.
constexpr double kTransientSolveCount = 8;
constexpr double kTransientSliceCount = 8;
// A run that is late keeps at least this share of its unaccepted work.
constexpr double kMinRemainingShare = 0.1;
constexpr double kNativeCostPerValueS = 1.5e-9;
constexpr double kHopLatencyS = 0.005;
constexpr double kLinkBytesPerS = 125e6;
// Two copies each of the output and of the start state.
constexpr int kStoredStatesPerSlice = 4;

struct FluidRun {
  pb::Priority priority;
  double remaining_work_s;
  double max_slot_count;
  double accepted_work_s;
  double max_pending_work_s;
  double elapsed_s;
  RunForecast* forecast;
};

double estimate_native_step_s(const pb::Job& job) {
  return kNativeCostPerValueS * job.problem().state_size_bytes() / sizeof(double);
}

const MethodModel& get_method_model(const pb::SchemeParameters& scheme) {
  if (scheme.has_latency()) return kLatencyModel;
  return scheme.has_first_visit_solver_index() ? kMultilevelModel : kWindowedModel;
}

// The last slices of the run, which have an error budget. The earlier ones are solved serially.
int64_t count_iterated_slices(const pb::Problem& problem) {
  if (problem.tolerance() == 0 || problem.scheme().coarse_solver_index() < 0) return 0;
  const int64_t count = std::ranges::count_if(problem.error_bounds().budgets(),
                                              [](double budget) { return budget > 0; });
  return count > 1 ? count : 0;
}

// The slots in use when `demand` slots are asked of `slot_count`.
double compute_used_slot_count(double demand, double slot_count) {
  if (demand <= 0 || slot_count <= 0) return 0;
  const double lower = std::min(demand, slot_count);
  const double ratio = lower / std::max(demand, slot_count);
  return lower / std::pow(1 + std::pow(ratio, kContentionOrder), 1 / kContentionOrder);
}

double estimate_remaining_work_ratio(const MethodModel& model, double accepted_count,
                                     double accepted_work_ratio) {
  const double transient_count =
      kTransientSolveCount * accepted_count / (accepted_count + kTransientSliceCount);
  const double solve_count =
      std::max(accepted_count, accepted_count * accepted_work_ratio - transient_count);
  return (kPriorSliceCount * model.work_ratio + solve_count) / (kPriorSliceCount + accepted_count);
}

// Fills everything in `forecast` but the remaining times. The remaining work is that of the
// unaccepted slices.
FluidRun model_run(const ForecastInput& input, RunForecast& forecast) {
  const pb::Problem& problem = input.job.problem();
  const MethodModel& model = get_method_model(problem.scheme());
  const double slice_count = std::max(1, problem.slice_count());
  const double accepted_count = std::clamp<double>(input.accepted_count, 0, slice_count);
  const double remaining_count = slice_count - accepted_count;
  forecast.serial_s = std::max(estimate_native_step_s(input.job), input.job.step_cost_us() * 1e-6) *
                      problem.step_count();
  forecast.result_size_bytes = problem.state_size_bytes() * problem.slice_count();
  forecast.storage_size_bytes =
      kStoredStatesPerSlice * forecast.result_size_bytes +
      model.transient_state_count * count_iterated_slices(problem) * problem.state_size_bytes();

  const double solve_s = forecast.serial_s / slice_count;
  const double hop_s = kHopLatencyS + problem.state_size_bytes() / kLinkBytesPerS;
  const double iterated_count = std::min<double>(count_iterated_slices(problem), remaining_count);
  const double serial_count = remaining_count - iterated_count;
  const double iterated_work_ratio =
      estimate_remaining_work_ratio(model, accepted_count, input.work_ratio);
  const double round_count =
      iterated_count * (iterated_work_ratio / std::max(1, problem.scheme().max_window()) +
                        model.startup_solve_count / slice_count);
  const double latency_s = remaining_count * hop_s +
                           solve_s * (serial_count + iterated_count * model.chain_relative_cost +
                                      std::min(round_count, iterated_count));
  const double solve_count = serial_count + iterated_count * iterated_work_ratio;
  forecast.work_ratio = (accepted_count * input.work_ratio + solve_count) / slice_count;
  const double work_s = solve_count * solve_s;
  const double pending_share = iterated_count > 0 ? model.max_pending_share : 0;
  return {.priority = input.job.priority(),
          .remaining_work_s = work_s,
          .max_slot_count = work_s > 0 ? work_s / latency_s : 0,
          .accepted_work_s = accepted_count * input.work_ratio * solve_s,
          .max_pending_work_s = std::min(pending_share * forecast.work_ratio * forecast.serial_s,
                                         (1 - kMinRemainingShare) * work_s),
          .elapsed_s = input.elapsed_s,
          .forecast = &forecast};
}

// Returns the slots that each of `runs` uses while all of them are active.
std::vector<double> share_slots(std::span<const FluidRun> runs, double slot_count) {
  std::vector<double> shares(runs.size());
  for (const auto priority : {pb::PRIORITY_URGENT, pb::PRIORITY_NORMAL, pb::PRIORITY_LOW}) {
    double demand = 0;
    for (const FluidRun& run : runs) demand += run.priority == priority ? run.max_slot_count : 0;
    if (demand == 0) continue;
    const double granted = compute_used_slot_count(demand, slot_count);
    for (size_t index = 0; index < runs.size(); ++index) {
      if (runs[index].priority != priority) continue;
      shares[index] = runs[index].max_slot_count * granted / demand;
    }
    slot_count -= granted;
  }
  return shares;
}

// Replays the time since the first submission. What a run has received beyond its accepted work is
// pending, up to a limit, because runs that have ended since also took slots. Reorders `runs`.
void subtract_pending_work(std::span<FluidRun> runs, double slot_count) {
  std::ranges::stable_sort(runs, std::greater(), &FluidRun::elapsed_s);
  std::vector<double> received_work_s(runs.size());
  for (size_t count = 1; count <= runs.size(); ++count) {
    const double interval_s =
        runs[count - 1].elapsed_s - (count < runs.size() ? runs[count].elapsed_s : 0);
    const std::vector<double> shares = share_slots(runs.first(count), slot_count);
    for (size_t index = 0; index < count; ++index)
      received_work_s[index] += shares[index] * interval_s;
  }
  for (size_t index = 0; index < runs.size(); ++index) {
    FluidRun& run = runs[index];
    run.remaining_work_s -=
        std::clamp(received_work_s[index] - run.accepted_work_s, 0.0, run.max_pending_work_s);
  }
}

// Advances from one run's end to the next, and sets each one's remaining_s.
void drain_runs(std::vector<FluidRun> runs, double slot_count) {
  double time_s = 0;
  while (!runs.empty()) {
    const std::vector<double> shares = share_slots(runs, slot_count);
    size_t first_index = 0;
    double interval_s = std::numeric_limits<double>::infinity();
    for (size_t index = 0; index < runs.size(); ++index) {
      if (shares[index] > 0 && runs[index].remaining_work_s / shares[index] < interval_s) {
        interval_s = runs[index].remaining_work_s / shares[index];
        first_index = index;
      }
    }
    time_s += interval_s;
    for (size_t index = 0; index < runs.size(); ++index) {
      runs[index].remaining_work_s =
          std::max(0.0, runs[index].remaining_work_s - shares[index] * interval_s);
    }
    runs[first_index].forecast->remaining_s = time_s;
    runs.erase(runs.begin() + first_index);
  }
}

// The cost of a model's own step is only a guess, so a run that it dominates is predicted from its
// pace so far.
void extrapolate_pace(const ForecastInput& input, RunForecast& forecast) {
  const bool has_known_cost = input.job.step_cost_us() * 1e-6 >= estimate_native_step_s(input.job);
  if (has_known_cost || input.accepted_count <= 0 || input.elapsed_s <= 0) return;
  const int remaining_count = std::max(0, input.job.problem().slice_count() - input.accepted_count);
  forecast.remaining_s = input.elapsed_s * remaining_count / input.accepted_count;
}

}  // namespace

Forecast compute_forecast(std::span<const ForecastInput> inputs, int solve_slot_count) {
  const double slot_count = std::max(1, solve_slot_count);
  Forecast forecast;
  forecast.runs.resize(inputs.size());
  std::vector<FluidRun> runs;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const FluidRun run = model_run(inputs[index], forecast.runs[index]);
    forecast.storage_size_bytes += forecast.runs[index].storage_size_bytes;
    if (run.remaining_work_s > 0) runs.push_back(run);
  }
  subtract_pending_work(runs, slot_count);
  for (const FluidRun& run : runs) {
    forecast.remaining_work_s += run.remaining_work_s;
    run.forecast->idle_remaining_s =
        run.remaining_work_s / compute_used_slot_count(run.max_slot_count, slot_count);
  }
  drain_runs(std::move(runs), slot_count);
  for (size_t index = 0; index < inputs.size(); ++index) {
    extrapolate_pace(inputs[index], forecast.runs[index]);
    forecast.makespan_s = std::max(forecast.makespan_s, forecast.runs[index].remaining_s);
  }
  if (forecast.makespan_s > 0) {
    forecast.utilization = forecast.remaining_work_s / (forecast.makespan_s * slot_count);
  }
  return forecast;
}

}  // namespace parareal
