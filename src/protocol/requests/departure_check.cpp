#include "protocol/requests/departure_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/requests/mode_outcome.h"

namespace parareal {
namespace {

constexpr int kMaxConcurrentAttemptCount = 16;

}  // namespace

DepartureCheck::DepartureCheck(NodeContext& context, const BlobTable& blobs, Departure departure,
                               DeferredCall& pass_call)
    : context_(context), blobs_(blobs), departure_(std::move(departure)), pass_call_(pass_call) {
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    if (!summary.is_deleted()) invalidate_run(run_id);
  }
  for (const std::string& run_id : blobs.list_pinning_run_ids()) {
    if (!context.catalog.find(run_id)) invalidate_run(run_id);
  }
  for (auto& [run_id, run] : runs_by_id_) run.is_initial = true;
}

void DepartureCheck::invalidate_run(const std::string& run_id) {
  Run& run = runs_by_id_[run_id];
  if (!run.check) {
    run.check = std::make_unique<RunCopyCheck>(context_, blobs_, requests_, departure_, run_id);
  }
  run.is_invalidated = true;
  pending_run_ids_.insert(run_id);
  enqueue_run(run_id);
}

void DepartureCheck::handle_tick() {
  check_witnesses();
  if (!queued_run_ids_.empty() || !context_.runtime.has_elapsed(attempt_started_at_, kTickPeriod)) {
    return;
  }
  for (const std::string& run_id : pending_run_ids_) enqueue_run(run_id);
}

bool DepartureCheck::has_passed() {
  check_witnesses();
  return pending_run_ids_.empty();
}

pb::DepartureStatus DepartureCheck::get_status() {
  pb::DepartureStatus status;
  if (has_passed()) return status;
  std::map<DepartureObstacle, std::set<std::string>> run_ids_by_obstacle;
  int64_t remaining_count = 0;
  bool has_advancing_copy = false;
  for (const std::string& run_id : pending_run_ids_) {
    const Run& run = runs_by_id_.at(run_id);
    const auto obstacle = std::min(run.check->get_obstacle(), DepartureObstacle::kUnchecked);
    run_ids_by_obstacle[obstacle].insert(run_id);
    has_advancing_copy |= run.is_initial && run.check->has_advancing_copy();
    if (run.is_initial) remaining_count += std::max<int64_t>(run.check->count_remaining_items(), 1);
  }
  status.set_remaining_count(std::max<int64_t>(remaining_count, 1));
  const auto& [obstacle, run_ids] = *run_ids_by_obstacle.begin();
  status.set_obstacle(describe_obstacle(obstacle, run_ids));
  if (has_advancing_copy) status.mutable_obstacle()->append(kAdvancingCopySuffix);
  return status;
}

void DepartureCheck::enqueue_run(const std::string& run_id) {
  Run& run = runs_by_id_.at(run_id);
  if (run.check->is_running() || std::exchange(run.is_queued, true)) return;
  queued_run_ids_.push_back(run_id);
  start_attempts();
}

void DepartureCheck::start_attempts() {
  for (; !queued_run_ids_.empty() && attempt_count_ < kMaxConcurrentAttemptCount;
       queued_run_ids_.pop_front()) {
    const std::string& run_id = queued_run_ids_.front();
    Run& run = runs_by_id_.at(run_id);
    run.is_queued = run.is_invalidated = false;
    ++attempt_count_;
    attempt_started_at_ = context_.runtime.get_time();
    run.check->start_attempt(std::bind_front(&DepartureCheck::handle_attempt_end, this, run_id));
  }
}

void DepartureCheck::handle_attempt_end(const std::string& run_id) {
  --attempt_count_;
  const Run& run = runs_by_id_.at(run_id);
  if (run.is_invalidated) {
    enqueue_run(run_id);
  } else if (run.check->get_obstacle() == DepartureObstacle::kNone &&
             run.check->are_witnesses_valid()) {
    pending_run_ids_.erase(run_id);
  }
  if (pending_run_ids_.empty()) pass_call_.request();
  start_attempts();
}

void DepartureCheck::check_witnesses() {
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(view_version_, view_version) == view_version) return;
  for (const auto& [run_id, run] : runs_by_id_) {
    if (!pending_run_ids_.contains(run_id) && !run.check->are_witnesses_valid()) {
      invalidate_run(run_id);
    }
  }
}

std::string DepartureCheck::describe_obstacle(DepartureObstacle obstacle,
                                              const std::set<std::string>& run_ids) const {
  const std::string runs = format_run_ids(run_ids);
  const std::string names = fmt::format("{}", fmt::join(departure_.names, ", "));
  const std::string& blob = runs_by_id_.at(*run_ids.begin()).check->get_missing_blob_description();
  switch (obstacle) {
    case DepartureObstacle::kMissingCopy:
      if (departure_.are_lost()) {
        return fmt::format(
            "{} may have the last copy of data of {}, such as {}. Start the node, wait until lost "
            "slices are recomputed, or delete these runs",
            names, runs, blob);
      }
      return fmt::format(
          "without {}, data of {}, such as {}, would not be intact in two failure domains. Start "
          "the nodes that are down, add disk space or a node, or delete these runs",
          names, runs, blob);
    case DepartureObstacle::kUnavailableRecord:
      return fmt::format("too few record holders of {} answer; `parareal status` names the remedy",
                         runs);
    case DepartureObstacle::kReference:
      return fmt::format(
          "{} still holds copies or records of {}. They move to active nodes that have disk space, "
          "in two failure domains",
          names, runs);
    default:
      return fmt::format("other nodes are still hashing the data of {}", runs);
  }
}

}  // namespace parareal
