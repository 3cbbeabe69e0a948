#include "scheme/selection/scheme_description.h"

#include <fmt/format.h>

#include <algorithm>

#include "scheme/certificate/certificate.h"
#include "scheme/selection/method.h"
#include "scheme/selection/method_choice.h"
#include "scheme/selection/scheme_parameters.h"
#include "scheme/selection/single_sweep_parameters.h"

namespace parareal {
namespace {

std::string describe_missing_budget(const pb::Problem& problem) {
  const GrowthBound growth = get_growth_bound(problem, problem.slice_count() - 1);
  return fmt::format(
      "tolerance={} leaves no error budget for the first {} of {} slices (in each slice, model {} "
      "may magnify an error {:.3g} times and add {:.3g} of rounding)",
      problem.tolerance(), std::ranges::count(problem.error_bounds().budgets(), 0.0),
      problem.slice_count(), problem.model().name(), growth.lipschitz_bound, growth.rounding_bound);
}

std::string describe_work_limit(const pb::Problem& problem) {
  const pb::SchemeParameters& scheme = problem.scheme();
  const double time_ratio = predict_cpu_time_ratio(scheme);
  if (time_ratio <= kMaxWorkRatio && get_method(problem) == Method::kSequential) {
    return fmt::format("model {} can split its fine solver in space, but not its coarse solver",
                       problem.model().name());
  }
  return fmt::format(
      "model {} can be split in space, and Parareal is predicted to take {:.2f} times the serial "
      "work{}, {} the limit of {}",
      problem.model().name(), scheme.predicted_parallel_work_ratio(),
      get_coarse_time_factor(scheme) == 1 ? "" : fmt::format(" and {:.2f} times its CPU time", time_ratio),
      time_ratio <= kMaxWorkRatio ? "within" : "above", kMaxWorkRatio);
}

std::string describe_fastest(const pb::Problem& problem, const std::string& criterion) {
  if (get_method(problem) != Method::kSequential || problem.max_tile_count() > 1) {
    return "it is predicted to " + criterion;
  }
  return fmt::format(
      "the coarse solvers of model {} are predicted to save too little with steps={} and slices={} "
      "(set scheme.method to iterate anyway)",
      problem.model().name(), problem.step_count(), problem.slice_count());
}

std::vector<std::string> get_scheme_warnings(const pb::Problem& problem) {
  const bool is_split = problem.max_tile_count() > 1;
  const std::string duration =
      is_split ? "only splitting in space shortens their serial time" : "they take serial time";
  if (get_method(problem) != Method::kSequential) {
    if (get_budget(problem, 0) > 0) return {};
    return {fmt::format("{}, so {}", describe_missing_budget(problem), duration)};
  }
  const pb::SchemeReason reason = problem.scheme().reason();
  const bool is_preferred = is_split && problem.scheme().predicted_parallel_work_ratio() > 0;
  if (is_preferred || problem.model().has_command() || reason == pb::SCHEME_REASON_REQUESTED ||
      reason == pb::SCHEME_REASON_ONE_SLICE)
    return {};
  return {
      fmt::format("{}, so the slices are solved one after another: the result is bitwise equal to "
                  "the serial solve, and {}",
                  describe_reason(problem), duration)};
}

}  // namespace

std::vector<SolverDescription> describe_solvers(const pb::Problem& problem) {
  const pb::SchemeParameters& scheme = problem.scheme();
  std::vector<SolverDescription> solvers;
  const auto add_solver = [&](const char* role, int index) {
    if (index >= 0 && index < scheme.solver_names_size())
      solvers.push_back({role, scheme.solver_names(index)});
  };
  if (scheme.has_latency()) {
    const pb::LatencyParameters& latency = scheme.latency();
    add_solver("chain", latency.reduced_solver_index());
    add_solver("relaxation", latency.relaxation_solver_index());
    if (latency.has_middle_solver_index()) add_solver("middle", latency.middle_solver_index());
  } else {
    add_solver("chain", scheme.coarse_solver_index());
    if (scheme.has_first_visit_solver_index())
      add_solver("middle", scheme.first_visit_solver_index());
  }
  solvers.push_back({"fine", "fine"});
  return solvers;
}

std::string describe_reason(const pb::Problem& problem) {
  if (problem.model().has_command()) return "a command model has no parallelism in time";
  const std::string& model_name = problem.model().name();
  switch (problem.scheme().reason()) {
    case pb::SCHEME_REASON_REQUESTED:
      return "the job's [scheme] table selects it";
    case pb::SCHEME_REASON_ONE_SLICE:
      return "the job has one slice";
    case pb::SCHEME_REASON_ZERO_TOLERANCE:
      return "tolerance=0 allows no error";
    case pb::SCHEME_REASON_NO_GROWTH_BOUND:
      return fmt::format(
          "model {} declares no bound on the growth of errors (a chaotic model has no useful one)",
          model_name);
    case pb::SCHEME_REASON_NO_BUDGET:
      return describe_missing_budget(problem);
    case pb::SCHEME_REASON_NO_COARSE_SOLVER:
      return fmt::format("model {} has no coarse solver", model_name);
    case pb::SCHEME_REASON_WORK_LIMIT:
      return describe_work_limit(problem);
    case pb::SCHEME_REASON_FEW_SEGMENTS:
      return fmt::format(
          "model {} can be split in space, and with slices={}, one repeated slice would take "
          "Parareal above {} times the serial work",
          model_name, problem.slice_count(), kMaxWorkRatio);
    case pb::SCHEME_REASON_FASTEST_ON_SHARE:
      return describe_fastest(problem,
                              fmt::format("need the least work for a speed-up of {:g} without "
                                          "splitting in space, or to come closest to that speed-up",
                                          1 / kMaxCriticalPathRatio));
    case pb::SCHEME_REASON_FASTEST_ON_IDLE_CLUSTER:
      return describe_fastest(problem,
                              "end the run soonest on an idle cluster with one core per slice");
    default:
      return "an earlier release chose it";
  }
}

std::vector<std::string> get_problem_warnings(const pb::Problem& problem) {
  std::vector<std::string> warnings = get_scheme_warnings(problem);
  for (const std::string& key : problem.model().optional_keys()) {
    warnings.push_back(fmt::format(
        "the inherited model.{} has no effect, because the model does not read it", key));
  }
  return warnings;
}

}  // namespace parareal
