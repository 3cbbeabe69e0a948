// The run records that this node holds, and the requests that other nodes make of them.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/queue/run_queue.h"
#include "protocol/record/record_replica.h"
#include "protocol/record/record_verifier.h"
#include "protocol/record/retry_index.h"
#include "protocol/record/unloaded_records.h"

namespace parareal {

class RecordService {
 public:
  RecordService(NodeContext& context, BlobTable& blobs, RunDirectory& runs, BlobRestorer& copies,
                RunQueue& queue, const StoredState& stored_state);

  size_t get_record_count() const { return replicas_.size() + unloaded_.get_entries().size(); }
  size_t get_loaded_record_count() const { return replicas_.size(); }
  size_t get_active_record_count() const;
  // The runs that the catalog lacks, and of which this node holds a record or has accepted the
  // creation. The latter have version 0.
  std::vector<pb::RunSummary> get_unpublished_runs() const;
  // The latest version that this node has of a data set, or nullptr.
  const pb::Register* find_register(const std::string& run_id) const;
  // Returns a run of whose record this node is a holder, or an empty string.
  std::string find_held_run_id() const;
  const RetryIndex& get_retries() const { return retries_; }
  bool has_unpublished_blobs() const { return blobs_.has_unpublished_pins(); }
  // Refuses votes on the undecided creation of `summary` until the other holders' are merged. Does
  // nothing if this node has no replica of it and is none of its holders.
  void recover_votes(const pb::RunSummary& summary);
  void handle_tick();

 private:
  void load_replica(pb::StoredRecord stored, const StoredState& stored_state);
  void handle_loaded_record(const std::string& run_id, const UnloadedRecords::Entry& entry,
                            std::optional<RecordState> state, bool is_intact);
  // Unloads the idle replicas that were used least recently, down to record_cache_slice_count.
  void unload_replicas();
  void enqueue_unloaded_records();
  // Returns nullptr for an unloaded record too.
  RecordReplica* find_replica(const std::string& run_id);
  // Whether this node is fenced, and the run is new. A record that exists may need this node to
  // move.
  bool is_fenced_for(const std::string& run_id);
  // Creates the replica from `decided` if this node has none and should have one.
  RecordReplica* open_replica(const std::string& run_id, const pb::Register& decided);
  // Erases the replica if it has expired, and returns whether it had.
  bool erase_if_expired(const std::string& run_id);
  void publish_recomputation_slots();
  void check_old_disk_recovery();
  void start_due_run(const std::string& run_id, Instant due_at);
  void maintain_record(const std::string& run_id);
  // Whether the catalog names this disk as a holder of a register that it lacks.
  bool lacks_register(const std::string& run_id);
  void request_register(const std::string& run_id);
  // Asks one other holder for that register. Nobody else sends it to the first live holder.
  void fetch_register(const std::string& run_id);

  bool read_record(const pb::Envelope& query, pb::Envelope& reply);
  void handle_sync(const pb::Envelope& message);
  void handle_vote_request(const pb::Envelope& message);
  void handle_report(const pb::Envelope& message);
  void handle_forwarded_request(const pb::Envelope& message);
  pb::ClientResponse answer_request(const RecordState& state, std::optional<int> saved_count,
                                    const pb::ClientRequest& request) const;
  void add_activity(const RecordState& state, const Caller& caller, pb::ClientResponse response);
  void send_missing_record(const Caller& caller, const std::string& run_id);
  void send_response(const Caller& caller, pb::ClientResponse response);

  NodeContext& context_;
  RetryIndex retries_{context_.catalog};
  BlobTable& blobs_;
  BlobRestorer& copies_;
  RunQueue& queue_;
  TickSchedule ticks_{context_};
  MaintenanceQueue maintenance_{context_, std::bind_front(&RecordService::maintain_record, this)};
  RecordVerifier verifier_{context_, std::bind_front(&RecordService::load_replica, this)};
  std::set<std::string> fetching_run_ids_;
  std::set<std::string> starting_run_ids_;
  std::set<std::string> unpublished_run_ids_;  // Of the replicas that are not in the catalog.
  // The runs whose registers this node lacked during its catch-up. An old disk may have lost them.
  std::set<std::string> recovered_run_ids_;
  // The records that were unloaded during has_pending_suspicion, until the view changes.
  std::set<std::string> recheck_run_ids_;
  Instant active_runs_checked_at_ = kDistantPast;
  Instant reservations_checked_at_ = kDistantPast;
  std::map<std::string, std::unique_ptr<RecordReplica>> replicas_;
  UnloadedRecords unloaded_{context_, std::bind_front(&RecordService::handle_loaded_record, this)};
  std::unordered_map<std::string, Instant> use_times_;  // Of the replicas, by run ID.
  uint64_t checked_boot_id_ = 0;
  Instant unloaded_at_ = kDistantPast;
  int recent_load_count_ = 0;  // Since the last unload_replicas.
};

}  // namespace parareal
