#include "protocol/scheduling/scheduled_task.h"

#include <algorithm>

namespace parareal {
namespace {

// A chain waits for a middle-level solve, whereas usually only the acceptance waits for a fine one.
// The former therefore counts as this fraction of the run further left (journal/scheduling.md).
constexpr double kNonFinePriorityOffset = 0.05;

// The latency schedule runs these on all slices at once, so together they can fill the cluster.
bool is_parallel_coarse_solve(const pb::Problem& problem, const pb::Task& task) {
  if (task.kind() != pb::TASK_KIND_COARSE || !problem.scheme().has_latency()) return false;
  const pb::LatencyParameters& latency = problem.scheme().latency();
  return task.solver_index() == latency.relaxation_solver_index() ||
         (latency.has_middle_solver_index() &&
          task.solver_index() == latency.middle_solver_index());
}

// The estimates come from jobs and peers, so they may be NaN or exceed the range of Duration.
Duration limit_estimate(double duration_us) {
  constexpr double kMaxEstimateUs = 1e13;
  return Duration(duration_us > 0 ? static_cast<int64_t>(std::min(duration_us, kMaxEstimateUs))
                                  : 0);
}

}  // namespace

// Only an urgent run may preempt solves on every node (journal/scheduling.md).
bool ScheduledTask::is_chain() const {
  return task.is_chain() && (job->priority() == pb::PRIORITY_URGENT ||
                             !is_parallel_coarse_solve(job->problem(), task));
}

TaskClass ScheduledTask::get_class() const {
  if (is_member() && has_started()) return TaskClass::kGangMember;
  if (is_hedge || is_repair || (must_yield && run->estimate_fine_solve_us() > 0))
    return TaskClass::kSpare;
  if (must_yield) return apply_priority(TaskClass::kUnmeasured, job->priority());
  if (is_chain() && !is_chain_solve()) return TaskClass::kArithmetic;
  return apply_priority(is_chain() ? TaskClass::kChain : TaskClass::kSolve, job->priority());
}

int ScheduledTask::get_slot_count() const {
  if (is_member() || (is_chain() && !is_chain_solve())) return 1;
  return std::max<int>(job->problem().slots_per_solve(), 1);
}

double ScheduledTask::get_chain_cost_ratio() const {
  return sequential_work > 0 ? sequential_work / run->get_steps_per_slice() : 1;
}

Duration ScheduledTask::estimate_fine_solve_time() const {
  return limit_estimate(run->estimate_fine_solve_us());
}

Duration ScheduledTask::estimate_time() const {
  if (!is_chain()) return estimate_fine_solve_time();
  return limit_estimate(is_chain_solve() ? get_chain_cost_ratio() * run->estimate_fine_solve_us()
                                         : 0);
}

double ScheduledTask::estimate_remaining_chain_us() const {
  const double slice_count = job->problem().slice_count();
  double remaining_slice_count = slice_count - task.slice_index();
  if (task.kind() != pb::TASK_KIND_FINE)
    remaining_slice_count += kNonFinePriorityOffset * slice_count;
  // A run without a timing goes first, so that it gets one.
  constexpr double kUnmeasuredSolveUs = 1e10;
  const double solve_us = run->estimate_fine_solve_us();
  return remaining_slice_count * get_chain_cost_ratio() *
         (solve_us > 0 ? solve_us : kUnmeasuredSolveUs);
}

}  // namespace parareal
