// The part of the Scheduler that keeps a resident run on its node. The node starts the next slice's
// solve unasked, while the output is still on its way to that slice's owner, which then claims it.
#include <algorithm>

#include "protocol/scheduling/scheduler.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

// A claim follows two transfers of the state, which share their links, and possibly a takeover.
constexpr double kClaimTransferCount = 8;
constexpr Intervals kClaimTimeout{2.5 * kFailureTimeout.count};
// Only a run that has been on several nodes shows their relative speeds. It therefore leaves this
// many solves to their slices' owners, if they are a small part of it.
constexpr int kExploredSliceCount = 3;
constexpr int kMinSliceCountPerExploredSlice = 4;

bool is_exploring(const pb::Problem& problem, int slice_index) {
  return slice_index <
         std::min(kExploredSliceCount, problem.slice_count() / kMinSliceCountPerExploredSlice);
}

}  // namespace

void Scheduler::continue_run(const ScheduledTask& finished, const pb::TaskResult& result) {
  Run& run = *finished.run;
  const int slice_index = finished.task.slice_index() + 1;
  if (!is_resident(*finished.job) || finished.task.kind() != pb::TASK_KIND_FINE ||
      finished.is_repair || finished.is_self_test || finished.probe_end_time ||
      result.outputs().empty() || slice_index == run.get_problem().slice_count() ||
      slice_index <= run.get_progress().resident_slice_index() || run.is_slice_saved(slice_index) ||
      is_exploring(run.get_problem(), slice_index) ||
      !context_.membership.is_eligible(context_.runtime.get_name())) {
    return;
  }
  pb::RunProgress progress;
  progress.set_resident_slice_index(slice_index);
  progress.set_resident_node_name(context_.runtime.get_name());
  run.merge_progress(progress);

  ScheduledTask task;
  task.run = finished.run;
  task.task = make_fine_task(slice_index, result.outputs(0));
  // As in the predecessor's accepted message, or the owner's task would be another one.
  *task.task.mutable_checked_output_kinds() = finished.task.checked_output_kinds();
  task.task.mutable_checked_output_kinds()->MergeFrom(result.checked_output_kinds());
  task.task.set_restart_evidence(select_restart_evidence(finished.task, result));
  task.handler = [](const TaskOutcome&) {};
  task.is_stealable = false;
  const double transfer_s = estimate_transfer_time_s(result.outputs(0).size_bytes(),
                                                     context_.transfer_rate.get_bytes_per_s());
  task.claim_expiry_time = context_.runtime.get_time() +
                           context_.runtime.get_duration(kClaimTimeout) +
                           limit_estimate(1e6 * kClaimTransferCount * transfer_s);
  submit(std::move(task));
}

TaskId Scheduler::find_unclaimed_solve(const std::string& run_id, const pb::Task& task) const {
  for (const auto& [task_id, other] : tasks_) {
    if (other.is_unclaimed() && other.run->get_id() == run_id &&
        get_task_key(other.task) == get_task_key(task)) {
      return task_id;
    }
  }
  return 0;
}

void Scheduler::claim_solve(TaskId task_id, ScheduledTask claim) {
  ScheduledTask& task = tasks_.at(task_id);
  task.claim_expiry_time.reset();
  task.handler = std::move(claim.handler);
  task.is_stealable = claim.is_stealable && !task.unclaimed_result;
  task.can_be_hedged = claim.can_be_hedged && !task.unclaimed_result;
  schedule_call_.request();
  if (!task.unclaimed_result) return;
  context_.runtime.defer([this, task_id, result = *task.unclaimed_result] {
    if (const ScheduledTask* claimed = find_task(task_id)) continue_run(*claimed, result);
    finish(task_id, {.result = result, .thief_name = {}, .message = {}});
  });
}

void Scheduler::maintain_unclaimed_solves() {
  std::vector<TaskId> expired_ids;
  for (const auto& [task_id, task] : tasks_) {
    if (!task.is_unclaimed()) continue;
    if (task.unclaimed_result) {
      for (const pb::Blob& output : task.unclaimed_result->outputs()) blobs_.touch(output.digest());
    }
    if (context_.runtime.get_time() > *task.claim_expiry_time ||
        task.run->is_slice_saved(task.task.slice_index()) ||
        context_.catalog.is_held(task.run->get_id())) {
      expired_ids.push_back(task_id);
    }
  }
  for (const TaskId task_id : expired_ids) cancel(task_id);
}

}  // namespace parareal
