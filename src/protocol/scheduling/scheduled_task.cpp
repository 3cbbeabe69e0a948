#include "protocol/scheduling/scheduled_task.h"

#include <algorithm>
#include <cmath>

#include "scheme/problem/segments.h"

namespace parareal {
namespace {

// The latency schedule runs these on all slices at once, so together they can fill the cluster.
bool is_parallel_coarse_solve(const pb::Problem& problem, const pb::Task& task) {
  if (task.kind() != pb::TASK_KIND_COARSE || !problem.scheme().has_latency()) return false;
  const pb::LatencyParameters& latency = problem.scheme().latency();
  return task.solver_index() == latency.relaxation_solver_index() ||
         (latency.has_middle_solver_index() &&
          task.solver_index() == latency.middle_solver_index());
}

// The fine solves that a slice needs after its current one. If it has exceeded the prediction, it
// is expected to need the excess again.
double estimate_later_sweep_count(const pb::SchemeParameters& scheme, int earlier_solve_count) {
  const double predicted_count =
      scheme.has_first_visit_solver_index()
          ? 1
          : std::max(scheme.predicted_work_ratio() / (1 + scheme.predicted_chain_ratio()), 1.0);
  return std::abs(predicted_count - 1 - earlier_solve_count);
}

}  // namespace

// Only an urgent run may preempt solves on every node (journal/scheduling.md).
bool ScheduledTask::is_chain() const {
  return task.is_chain() && (run->get_precedence().priority == pb::PRIORITY_URGENT ||
                             !is_parallel_coarse_solve(job->problem(), task));
}

int ScheduledTask::get_rank() const {
  const int rank = run->get_precedence().get_rank();
  return is_promoted_repair ? std::min(rank, Precedence{.deadline_at_ms = 1}.get_rank()) : rank;
}

TaskClass ScheduledTask::get_class() const {
  if (is_member() && has_started()) return TaskClass::kGangMember;
  if (needs_idle_slot() || (must_yield && run->estimate_fine_solve_us() > 0))
    return TaskClass::kSpare;
  if (must_yield) return apply_rank(TaskClass::kUnmeasured, run->get_precedence().get_rank());
  return apply_rank(is_chain() || is_promoted_repair ? TaskClass::kChain : TaskClass::kSolve,
                    get_rank());
}

int ScheduledTask::get_slot_count() const {
  if (is_member() || is_arithmetic(task)) return is_member();
  return std::max({job->problem().slots_per_solve(), node_slot_count, 1});
}

double ScheduledTask::get_chain_cost_ratio() const {
  return sequential_work > 0 ? sequential_work / run->get_steps_per_slice() : 1;
}

double ScheduledTask::get_cost_ratio() const {
  if (!is_chain()) return 1;
  return is_arithmetic(task) ? 0 : (1 + task.extra_slice_count()) * get_chain_cost_ratio();
}

Duration ScheduledTask::estimate_time() const {
  return limit_estimate(get_cost_ratio() * run->estimate_fine_solve_us());
}

TaskDeadline ScheduledTask::get_deadline(const Runtime& runtime, double solve_time_ratio) const {
  const double solve_us = std::max<double>(get_recent_solve_time(*run).count(),
                                           solve_time_ratio * run->estimate_fine_solve_us());
  return {runtime, *run, limit_estimate(get_cost_ratio() * solve_us)};
}

double ScheduledTask::estimate_critical_work() const {
  // A chain waits for a middle-level solve, whereas usually only the acceptance waits for a fine
  // one. The former therefore counts this fraction of the run more (journal/scheduling.md).
  constexpr double kNonFineOffset = 0.05;
  const pb::Problem& problem = job->problem();
  const int slice_index = task.slice_index();
  const Segment segment = get_segment(problem, slice_index);
  // Most segments of the secant method have no coarse solve on the chain.
  const double chain_ratio = problem.scheme().has_secant()
                                 ? problem.scheme().predicted_chain_ratio()
                                 : get_chain_cost_ratio();
  return (task.kind() == pb::TASK_KIND_FINE ? 0 : kNonFineOffset * problem.slice_count()) +
         (segment.end_index - slice_index - 1) +
         (segment.end_index - segment.begin_index - 1) *
             estimate_later_sweep_count(problem.scheme(), earlier_solve_count) +
         (problem.slice_count() - segment.end_index + 1) * chain_ratio;
}

double ScheduledTask::estimate_remaining_chain_us() const {
  // A run without a timing goes first, so that it gets one.
  constexpr double kUnmeasuredSolveUs = 1e10;
  const double solve_us = run->estimate_fine_solve_us();
  return estimate_critical_work() * (solve_us > 0 ? solve_us : kUnmeasuredSolveUs);
}

}  // namespace parareal
