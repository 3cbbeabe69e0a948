#include "scheme/selection/fallback.h"

namespace parareal {
namespace {

// The work of a coarse solve that does not depend on its length, in fine steps: its set-up, its
// short first steps and the correction.
constexpr double kCoarseSolveOverheadSteps = 4;
// A method must promise at most this fraction of the serial time, because the estimates assume that
// it converges at once.
constexpr double kMaxTimeRatio = 0.8;
// The middle solve precedes the fine solves, and may delay them by this fraction of the serial
// time.
constexpr double kMaxMiddleTimeRatio = 0.1;
// The fewest sweeps in which the latency schedule usually converges.
constexpr int kMinSweepCount = 8;

// The time of one solve of every slice in sequence, relative to the serial time.
double estimate_chain_ratio(const PararealModelInfo& info, const pb::Problem& problem,
                            int solver_index) {
  return info.coarse_solvers[solver_index].relative_cost +
         kCoarseSolveOverheadSteps * problem.slice_count() /
             static_cast<double>(problem.step_count());
}

double estimate_latency_ratio(const PararealModelInfo& info, const pb::Problem& problem,
                              const pb::LatencyParameters& latency) {
  double parallel_solve_count =
      1 + kMinSweepCount * estimate_chain_ratio(info, problem, latency.relaxation_solver_index());
  if (latency.has_middle_solver_index()) {
    parallel_solve_count += estimate_chain_ratio(info, problem, latency.middle_solver_index());
  }
  return estimate_chain_ratio(info, problem, latency.reduced_solver_index()) +
         parallel_solve_count / problem.slice_count();
}

}  // namespace

pb::Fallback choose_fallback(const PararealModelInfo& info, const pb::Problem& problem,
                             const pb::SchemeParameters& scheme) {
  if (scheme.coarse_solver_index() < 0) return pb::FALLBACK_NONE;
  if (scheme.has_latency() &&
      estimate_latency_ratio(info, problem, scheme.latency()) < kMaxTimeRatio) {
    return pb::FALLBACK_NONE;
  }
  const double fine_solve_ratio = 1.0 / problem.slice_count();
  if (estimate_chain_ratio(info, problem, scheme.coarse_solver_index()) + fine_solve_ratio >=
      kMaxTimeRatio) {
    return pb::FALLBACK_SERIAL;
  }
  const bool is_middle_too_slow =
      scheme.has_first_visit_solver_index() &&
      estimate_chain_ratio(info, problem, scheme.first_visit_solver_index()) * fine_solve_ratio >
          kMaxMiddleTimeRatio;
  return scheme.has_latency() || is_middle_too_slow ? pb::FALLBACK_WINDOWED : pb::FALLBACK_NONE;
}

}  // namespace parareal
