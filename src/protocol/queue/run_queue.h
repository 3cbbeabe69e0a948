// Applies start_order.h to this node's catalog. Every storage node does so by itself, and has the
// due runs that it holds started. Views that differ cost at most an excess of started runs.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/queue/owner_turns.h"
#include "protocol/queue/start_order.h"
#include "protocol/runs/unreserved_space.h"

namespace parareal {

inline constexpr Intervals kUnpublishedRunTimeout{30};

// Whether most of the holders that are not retired are alive.
bool can_change_register(const Membership& membership, const pb::RunSummary& summary);

using DiskIds = std::vector<uint64_t>;

// Returns a started run to the queue, and sets its failed_disk_ids. Returns false for any other
// run, and if it has these IDs already.
bool requeue_failing_run(pb::Register& value, const DiskIds& disk_ids);

// The storage that the active runs need.
int64_t count_reserved_disk_bytes(const NodeContext& context);

class RunQueue {
 public:
  // Called repeatedly until the catalog shows the start. `due_at` is when the run became due.
  // With get_due_failed_disks, requeue_failing_run is due instead of the start.
  using StartHandler = std::function<void(const std::string& run_id, Instant due_at)>;

  explicit RunQueue(NodeContext& context);

  void set_start_handler(StartHandler handler) { start_handler_ = std::move(handler); }
  void set_unreserved_space(UnreservedSpace& space) { unreserved_space_ = &space; }

  bool may_delay_command_run() {
    return unreserved_space_ != nullptr && unreserved_space_->may_delay_command_run();
  }

  int64_t compute_tolerated_excess_bytes() {
    return unreserved_space_ ? unreserved_space_->compute_tolerated_excess_bytes() : INT64_MAX;
  }

  // Empty unless the run is due to return to the queue.
  DiskIds get_due_failed_disks(const std::string& run_id) const;

  // Fails if the cluster is at its limit of active runs. Otherwise returns whether the new
  // run must await its start; call `end_submission` once it is created or refused.
  Result<bool> begin_submission(const std::string& run_id);
  // If the run `may_exist`, it counts until the catalog has it, or for kUnpublishedRunTimeout.
  void end_submission(const std::string& run_id, bool may_exist);
  // For a new run. If it awaits its start, it follows all queued ones whatever the wall clocks
  // show.
  void assign_position(pb::Register& value);
  // For a run that leaves the queue.
  void assign_start_turn(pb::RunSummary& summary) const { turns_.assign_start_turn(summary); }

  pb::QueueStatus get_status() const;
  // The first `count` runs of the queue. Those with is_start_blocked are its last.
  std::vector<std::string> list_first_runs(int count);
  // Whether the run awaits its predecessor or a lost part, and so counts against no limit.
  bool is_start_blocked(const pb::RunSummary& summary) const;
  // Sets is_blocked, and the queue_position and nominal_work_ahead of a run that awaits its start.
  // Shows a run that awaits_other_node as stalled.
  void describe_position(pb::RunStatus& status) const;

  void handle_tick();

 private:
  struct Position {
    std::string run_id;
    int rank;  // From 1; 0 for a started run.
    double nominal_work_ahead;
  };

  struct Submission {
    int attempt_count = 0;  // Of those in progress.
    Instant possibly_created_at = kDistantPast;
  };

  int get_started_limit() const;
  bool is_blocked_by_predecessor(const pb::RunIndexEntry& entry) const;
  bool is_blocked_by_lost_part(const pb::RunSummary& summary) const;
  StartPool find_pool(const pb::RunSummary& summary);
  StartPool compute_pool(const std::string& requirements) const;
  void record_queue_time(const pb::RunSummary& summary);
  void update_if_stale();
  void update();
  void find_failing_runs();
  // Returns the `candidates` without command models if those may be waiting for the space that the
  // others have reserved, and otherwise none. StartCandidate::index refers to `summaries`.
  std::vector<StartCandidate> list_awaited_runs(
      const std::vector<StartCandidate>& candidates,
      const std::vector<const pb::RunSummary*>& summaries);

  NodeContext& context_;
  StartHandler start_handler_;
  UnreservedSpace* unreserved_space_ = nullptr;
  std::map<std::string, Submission> submissions_;  // By run ID.
  OwnerTurns turns_;
  int64_t latest_queue_time_ms_ = 0;  // Of the runs that await their start.
  // All as of the latest update.
  std::vector<Position> positions_;    // In order of run ID.
  std::vector<int> position_indexes_;  // In the order of the queue.
  std::map<std::string, Instant> due_times_;
  std::map<std::string, DiskIds> due_failed_disks_;  // By run ID.
  std::unordered_map<std::string, StartPool> pools_by_requirements_;
  std::map<std::string, int> stalled_counts_;  // The runs that await a lost part, by data set ID.
  uint64_t view_version_ = 0;
  Instant updated_at_ = kDistantPast;
  bool is_stale_ = true;
  DeferredCall update_call_{context_.runtime, [this] { update_if_stale(); }};
};

}  // namespace parareal
