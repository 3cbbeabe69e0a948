// Checks every answer to a client, and every removal of a blob, against the guarantees.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "protocol/state.pb.h"
#include "simulator/control_history.h"
#include "simulator/event_loop.h"
#include "simulator/reference_run.h"
#include "simulator/simulated_disk.h"

namespace parareal::simulator {

inline constexpr int kRequiredCopyCount = 2;
// Longer than any simulation, so only a wrong clock could make such a run expire.
inline constexpr double kLongRetentionDays = 30;

// What clients have been told about a run. No later request may get an older answer.
struct RunKnowledge {
  bool is_known = false;
  bool is_deleted = false;
  bool has_started = false;
  bool has_left_queue = false;  // A queued run has replaced its provisional problem.
  int accepted_count = 0;
  pb::RunState state = pb::RUN_STATE_RUNNING;
  uint64_t control_version = 0;
};

// By run ID, at the time when a request was sent.
using KnowledgeSnapshot = std::map<std::string, RunKnowledge>;

class HistoryChecker {
 public:
  struct RunHistory {
    RunKnowledge knowledge;
    std::set<std::string> serialized_jobs;
    // One entry for each distinct problem that was submitted with the run's request ID.
    std::vector<const ReferenceRun*> candidates;
    const ReferenceRun* reference = nullptr;  // The candidate that clients have seen.
    // Of the queued job among the submitted ones. The second stays null if it can never start.
    const ReferenceRun* provisional_reference = nullptr;
    const ReferenceRun* started_reference = nullptr;
    std::string predecessor_run_id;
    int keep_every_slices = 0;  // As clients have seen it.
    bool may_be_cancelled = false;
    bool may_be_deleted = false;
    bool has_delete_request = false;
    bool has_had_short_retention = false;  // Its retry may have inherited that.
    bool is_retry = false;                 // A client may abandon the request that creates it.
    ControlHistory controls;
    int reused_slice_count = 0;
    std::set<std::set<std::string>> first_holder_names;  // Of each creation that a node accepted.
    std::set<std::string> earlier_removed_names;         // At the run's acknowledgement.
    bool has_split_mismatch = false;
    int worker_death_count = 0;
    std::set<int> worker_death_node_indexes;
  };

  HistoryChecker(EventLoop& loop, const ReferenceSet& references)
      : loop_(loop), references_(references) {}

  void add_disk(const std::string& node_name, const std::string& failure_domain,
                const SimulatedDisk& disk);
  // Faults have exceeded the assumptions of the guarantees for the runs submitted so far and later.
  // They may fail, be forgotten or go back, but their certificates must still be right.
  void allow_record_loss() { is_record_loss_allowed_ = true; }
  // The cluster has recovered, so all guarantees hold for the runs that are submitted from now on.
  void end_record_loss();
  bool is_record_loss_allowed() const { return is_record_loss_allowed_; }
  bool may_be_lost(const std::string& run_id) const {
    return is_record_loss_allowed_ || exempt_run_ids_.contains(run_id);
  }
  void record_worker_death(const std::string& run_id, int node_index);
  void record_split_mismatch(const std::string& run_id) { runs_[run_id].has_split_mismatch = true; }

  KnowledgeSnapshot record_request(const pb::ClientRequest& request);
  void check_response(const pb::ClientRequest& request, const KnowledgeSnapshot& snapshot,
                      const pb::ClientResponse& response);
  // A node has removed an fsynced blob of its own accord.
  void check_blob_removal(const Digest& digest);
  // A node has erased the metadata row `key`, which pinned an intact blob.
  void check_pin_release(const std::string& key, const pb::StoredPin& pin);

  // A node has stored this entry of a removed node. It has a fence, unless a test injected it.
  void check_removal(const pb::Member& member);
  // A node has stored this as its accepted value of a version 1.
  void record_creation(const pb::RunSummary& summary);

  const std::map<std::string, RunHistory>& get_runs() const { return runs_; }
  // Whether the job lets its run release the blob eventually.
  bool is_thinnable(const std::string& run_id, const Digest& digest) const;
  // Whether the blob is thinnable, and a disk has the run as complete or, if it is sequential, has
  // the second slice after it.
  bool may_be_released(const std::string& run_id, const Digest& digest) const;
  // Whether any submitted job has this input.
  bool is_input_blob(const Digest& digest) const { return input_digests_.contains(digest); }

 private:
  struct NodeDisk {
    std::string failure_domain;
    const SimulatedDisk* disk;
  };

  void record_short_retention(const std::string& run_id);
  void record_retry(const pb::ClientRequest::RetryRun& request, RunHistory& retry);
  void check_update(const pb::RunControl& change, const pb::RunStatus& status);
  void check_retry(const pb::ClientRequest::RetryRun& request, const KnowledgeSnapshot& snapshot,
                   const pb::ClientResponse& response);
  void require_control(const std::string& run_id, const std::string& violation);
  void check_error(const pb::ClientRequest& request, const KnowledgeSnapshot& snapshot,
                   const pb::ClientResponse& response);
  void check_list(const KnowledgeSnapshot& snapshot, const pb::ClientResponse& response);
  void check_absence(const std::string& run_id, const RunKnowledge& earlier);
  void check_status(const pb::RunStatus& status, const KnowledgeSnapshot& snapshot);
  bool check_identity(const pb::RunStatus& status, RunHistory& run);
  bool has_predecessor_cause(const pb::RunStatus& status, const RunHistory& run) const;
  static bool may_lack_first_holders(const RunHistory& run);
  void check_outcome(const pb::RunStatus& status, const RunHistory& run);
  void check_progress(const pb::RunStatus& status, const RunKnowledge& earlier, RunHistory& run);
  void check_slices(const pb::RunStatus& status, int first_slice_index);
  void check_copies(const std::string& run_id, int slice_index, const Digest& digest);

  EventLoop& loop_;
  const ReferenceSet& references_;
  std::map<std::string, NodeDisk> disks_;
  std::map<std::string, RunHistory> runs_;
  // The run ID and slice index of every output that a client has seen as saved.
  std::unordered_multimap<Digest, std::pair<std::string, int>> saved_outputs_;
  std::set<Digest> input_digests_;
  bool is_record_loss_allowed_ = false;
  std::set<std::string> exempt_run_ids_;
  std::set<std::string> removed_names_;
};

}  // namespace parareal::simulator
