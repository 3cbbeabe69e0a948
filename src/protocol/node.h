// The protocol of one node: events in, effects out through an Environment. Single-threaded.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "protocol/core/environment.h"
#include "protocol/core/node_config.h"
#include "protocol/core/statistics.h"
#include "protocol/slots/cost_snapshot.h"

namespace parareal {

class Node {
 public:
  // `environment` outlives the Node, and may be called from the constructor.
  Node(NodeConfig config, const StoredState& stored_state, Environment& environment);
  ~Node();

  // Call every get_tick_interval().
  void handle_tick();
  Duration get_tick_interval() const;

  // Malformed messages are dropped.
  void handle_message(std::string_view message);
  void handle_client_request(RequestId request_id, const pb::ClientRequest& request);
  void handle_metadata_written(uint64_t batch_id);

  // A peer's transfer is in the store, not yet fsynced. Unreferenced blobs are removed soon.
  void handle_blob_added(const Digest& digest);
  // A client's upload is in the store. It is kept for 10 minutes, for a submission to refer to.
  // See BlobTable::retain_upload for `is_guaranteed`.
  void handle_blob_uploaded(const Digest& digest, bool is_guaranteed);
  // Ends that retention, unless it is guaranteed to another client.
  void release_upload(const Digest& digest);
  void handle_blob_synced(const Digest& digest, uint64_t sync_id);
  // Any read, sync or scrub found the blob missing or corrupt, and it is no longer in the store.
  void handle_blob_lost(const Digest& digest);
  // A read failed, but the file may be intact. It stays on the disk until Environment::remove_blob,
  // and handle_blob_added follows if it becomes readable or is replaced.
  void handle_blob_unreadable(const Digest& digest);

  // Has the cluster forget this compute node at once. The node ignores all later events.
  void announce_exit();

  // Replaces NodeConfig::models.
  void set_models(const std::vector<std::string>& models);

  // A worker needs parts of the inputs of the problem with that compute_problem_digest. Repeat an
  // awaited part once per heartbeat interval, and fail the task or member after kInputWaitTimeout.
  void handle_input_needed(const Digest& problem_digest, const pb::InputDemand& demand);
  // The outputs are in the store, not yet fsynced.
  void handle_task_finished(TaskId task_id, const pb::TaskResult& result);
  // Call handle_blob_lost first for each input that caused the failure.
  void handle_task_failed(TaskId task_id, TaskFailure failure, const std::string& message);
  // A worker has written `chunk`. Call it before the event that ends the task.
  void handle_model_output(const std::string& run_id, const pb::LogChunk& chunk);

  // The events of GangEnvironment.
  void handle_gang_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                                 const GangTiming& timing);
  void handle_gang_failed(GangAttemptId attempt_id, const GangFailure& failure);
  void handle_gang_activity(GangAttemptId attempt_id, const GangActivity& activity);
  void handle_gang_member_ready(GangMemberId member_id);
  void handle_gang_member_failed(GangMemberId member_id, const std::string& message);

  // For a compute node that is about to exit: takes no more work, and hands over what it has. End
  // the process once has_handed_over, or after kHandoverTimeout.
  void begin_handover();
  bool has_handed_over() const;

  // Keeps tasks from the memory of a launch that is no task. Returns false unless it is free.
  bool reserve_memory(int64_t size_bytes);
  void release_memory(int64_t size_bytes);
  // Whether the slots are used only by tasks that keep failing for a fault of this node.
  bool repeats_local_failures() const;

  // Whether the node has joined the cluster. Until then it answers clients with kUnavailable.
  bool is_ready() const;
  NodeStatistics get_statistics() const;
  CostSnapshot get_cost_snapshot() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace parareal
