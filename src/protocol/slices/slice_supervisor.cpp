#include "protocol/slices/slice_supervisor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/core/failure.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/placement.h"
#include "protocol/placement/state_space.h"

namespace parareal {
namespace {

constexpr Intervals kFailureLifetime{10};
constexpr uint32_t kMaxStallTimeoutDoublingCount = 4;

}  // namespace

void SliceSupervisor::handle_repeated_failure(const TaskOutcome& outcome) {
  pb::DeclinedSlice decline = get_own_decline();
  decline.set_decline_count(decline.decline_count() + 1);
  const auto publish_decline = [&] {
    // The slice has returned, so all other nodes have declined it. None keeps it for a stall
    // timeout.
    if (decline.decline_count() > 1 && slice_index_ <= run_.get_progress().saved_count()) {
      set_stall_cause(decline,
                      fmt::format("slice_index={} keeps failing on node {}: {}", slice_index_,
                                  context_.runtime.get_name(), outcome.message));
    }
    context_.health.decline_slice(decline);
  };
  if (outcome.failure == TaskFailure::kLocal) {
    // A model fault would also stop the runs for which this node has space.
    const bool lacks_space = context_.runtime.get_environment().get_free_disk_bytes() <
                             kSolveStateCount * run_.get_state_size_bytes();
    if (run_.awaits_part() || lacks_space) return publish_decline();
    context_.health.record_model_fault(run_.get_id(), get_model_id(run_.get_problem()),
                                       outcome.message);
    return publish_decline();
  }

  const auto failed_names = confirm_own_failure(context_.runtime, context_.membership,
                                                run_.get_problem(), decline, outcome.message);
  if (!failed_names) {
    decline.set_has_worker_died(true);
    return publish_decline();
  }
  failed_at_ = context_.runtime.get_time();
  failure_ =
      make_failure("worker_failure",
                   fmt::format("a task of slice_index={} failed repeatedly on the nodes {}: {}",
                               slice_index_, fmt::join(*failed_names, ", "), outcome.message));
  // Nothing can fail a run that has ended, so its replay goes on to the next node.
  if (context_.catalog.has_ended(run_.get_id())) context_.health.decline_slice(std::move(decline));
}

void SliceSupervisor::record_acceptance() {
  pb::DeclinedSlice decline = get_own_decline();
  if (!decline.has_sole_failure_at_ms()) return;
  decline.clear_sole_failure_at_ms();
  context_.health.decline_slice(std::move(decline));
}

std::optional<pb::Failure> SliceSupervisor::get_failure() const {
  if (context_.runtime.has_elapsed(failed_at_, kFailureLifetime)) return std::nullopt;
  return failure_;
}

void SliceSupervisor::decline_for_disk_space() {
  pb::DeclinedSlice decline = get_own_decline();
  if (decline.decline_count() > 0) return;
  decline.set_decline_count(1);
  if (!context_.health.decline_for_disk_space(
          std::move(decline), /*is_frontier=*/slice_index_ == run_.get_progress().saved_count(),
          std::bind_front(&Run::is_slice_obsolete, &run_))) {
    // The slice may have become the frontier, or earlier ones may be obsolete.
    return run_.poll_progress(kRetryPeriod);
  }
  context_.runtime.write_log(LogLevel::kWarning,
                             "run_id={}: declining slice_index={} for lack of disk space",
                             run_.get_id(), slice_index_);
}

void SliceSupervisor::check_stall(pb::SliceActivity::Phase phase, bool is_blocking) {
  const Runtime& runtime = context_.runtime;
  const Duration interval = runtime.get_time() - std::exchange(checked_at_, runtime.get_time());
  if (phase == pb::SliceActivity::PHASE_QUEUED) {
    progressed_at_ += interval;
    return;
  }
  const Duration stalled_time = runtime.get_time() - progressed_at_;
  const Duration timeout = get_stall_timeout(runtime, run_);
  if (!is_blocking || stalled_time < timeout) return;
  // Each move doubles the timeout, so that a solve that is merely long is not started everywhere.
  uint32_t move_count = 0;
  for (const pb::Member* member : context_.membership.get_nodes()) {
    const pb::DeclinedSlice* other = find_declined_slice(*member, run_.get_id(), slice_index_);
    if (other && !other->stall_cause().empty()) move_count += other->decline_count();
  }
  if (stalled_time < timeout * (int64_t{1} << std::min(move_count, kMaxStallTimeoutDoublingCount)))
    return;

  record_progress();
  pb::DeclinedSlice decline = get_own_decline();
  // Another owner would need the same copies and the same record holders.
  decline.set_decline_count(decline.decline_count() + (phase != pb::SliceActivity::PHASE_SAVING));
  set_stall_cause(
      decline, fmt::format("slice_index={} made no progress on node {} for {} s while {}",
                           slice_index_, runtime.get_name(),
                           std::chrono::duration_cast<std::chrono::seconds>(stalled_time).count(),
                           describe_phase(phase)));
  context_.health.decline_slice(std::move(decline));
}

void SliceSupervisor::report_space_backoff() {
  record_progress();
  pb::DeclinedSlice decline = get_own_decline();
  const std::string cause = fmt::format(
      "slice_index={} needs more disk space for its iterations than node {} has; free space, add a "
      "node with a larger disk, or use method=\"sequential\"",
      slice_index_, context_.runtime.get_name());
  if (decline.stall_cause() == cause) return;
  decline.set_decline_count(decline.decline_count() + 1);
  set_stall_cause(decline, cause);
  context_.health.decline_slice(std::move(decline));
}

void SliceSupervisor::report_reserved_space() {
  record_progress();
  pb::DeclinedSlice decline = get_own_decline();
  const std::string cause = fmt::format(
      "slice_index={} needs disk space that other runs have reserved; it waits until they end, or "
      "until runs are deleted or storage nodes are added",
      slice_index_);
  if (decline.stall_cause() == cause) return;
  set_stall_cause(decline, cause);
  context_.health.decline_slice(std::move(decline));
}

void SliceSupervisor::set_stall_cause(pb::DeclinedSlice& decline, const std::string& cause) const {
  context_.runtime.write_log(LogLevel::kWarning, "run_id={} is stalled: {}", run_.get_id(), cause);
  decline.set_saved_count(run_.get_progress().saved_count());
  decline.set_stall_cause(cause);
}

pb::DeclinedSlice SliceSupervisor::get_own_decline() const {
  const pb::DeclinedSlice* published =
      find_declined_slice(context_.membership.get_self(), run_.get_id(), slice_index_);
  pb::DeclinedSlice decline = published ? *published : pb::DeclinedSlice();
  decline.set_run_id(run_.get_id());
  decline.set_slice_index(slice_index_);
  return decline;
}

std::string SliceSupervisor::describe_phase(pb::SliceActivity::Phase phase) const {
  switch (phase) {
    case pb::SliceActivity::PHASE_WAITING_FOR_PREDECESSOR:
      return "waiting for its predecessor on node " + run_.get_owner_name(slice_index_ - 1);
    case pb::SliceActivity::PHASE_FETCHING:
      return "fetching a state or an input";
    case pb::SliceActivity::PHASE_SAVING:
      return "waiting for a copy in a second failure domain, or for a majority of the record "
             "holders";
    default:
      return fmt::format("computing; a recent fine solve took {:.3g} s",
                         1e-6 * get_recent_solve_time(run_).count());
  }
}

}  // namespace parareal
