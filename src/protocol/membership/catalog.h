// The summary of every run. A summary enters only once a majority of the run's holders has it.
//
// A compute node has only the summaries of the started runs, and of the ended runs that it has used
// recently. Every other run counts as ended there.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/membership/gossip_table.h"
#include "protocol/state.pb.h"

namespace parareal {

inline constexpr const char* kRunKeyPrefix = "run/";

bool is_active(const pb::RunSummary& summary);
// An active run is either in the queue or started.
bool awaits_start(const pb::RunSummary& summary);
// Whether `candidate` supersedes `current`. A tombstone supersedes every other summary.
bool is_newer_summary(const pb::RunSummary& candidate, const pb::RunSummary& current);

class Catalog {
 public:
  using Listener = std::function<void(const pb::RunSummary& summary)>;
  using ExpiryListener = std::function<void(const std::string& run_id)>;

  Catalog(const Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state);

  GossipTable<pb::RunSummary>& get_table() { return table_; }
  const GossipTable<pb::RunSummary>& get_table() const { return table_; }
  // The started runs.
  const GossipTable<pb::RunSummary>& get_active_table() const { return active_table_; }
  const pb::RunSummary* find(const std::string& run_id) const { return table_.find(run_id); }
  // On a storage node, these are false for an unknown run.
  bool has_ended(const std::string& run_id) const;
  bool is_deleted(const std::string& run_id) const;
  // Also true after the release, until the queue starts the run again.
  bool is_held(const std::string& run_id) const;
  // Whether the run is complete or deleted. A failed or cancelled one keeps them for its retry.
  bool has_released_checkpoints(const std::string& run_id) const;
  // 0 for an unknown or deleted run.
  int get_thinned_slice_count(const std::string& run_id) const;
  // Whether the run has ended or awaits its start. Its record then needs no ticks.
  bool is_dormant(const std::string& run_id) const;
  // Whether an active run has yet to take this run's final state. Only for a storage node.
  bool has_awaiting_continuation(const std::string& run_id) const {
    return awaited_run_ids_.contains(run_id);
  }
  // The sum of storage_bytes over the runs that have not ended.
  int64_t get_active_storage_bytes() const { return active_storage_bytes_; }
  // The runs that have not ended.
  const std::set<std::string>& get_active_run_ids() const { return active_run_ids_; }

  // `listener` is called only when a run appears, starts, ends, is deleted or gets another control.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  // `listener` is called for every change of a summary.
  void add_summary_listener(Listener listener) {
    summary_listeners_.push_back(std::move(listener));
  }
  void merge(const pb::RunSummary& summary, bool is_rumor);
  // Merges a summary from the table of a compute node, which may have missed the run's end.
  void merge_unverified(const pb::RunSummary& summary);

  // The remaining functions do nothing on a storage node.

  // Keeps the run's summary for a while, and has it looked up unless the run is known to be active.
  void retain(const std::string& run_id);
  // Returns the runs about which a storage node must be asked now.
  std::vector<std::string> take_due_lookups();
  void complete_lookup(const pb::RunSummary& summary);
  // `listener` is called when a run that is not active is no longer retained.
  void add_expiry_listener(ExpiryListener listener) {
    expiry_listeners_.push_back(std::move(listener));
  }
  void remove_expired_runs();

 private:
  struct Retention {
    Instant used_at;
    Instant looked_up_at = kDistantPast;
    bool is_unverified = false;
  };

  const Runtime& runtime_;
  GossipTable<pb::RunSummary> table_;
  GossipTable<pb::RunSummary> active_table_;
  std::map<std::string, Retention> retentions_;  // By run ID.
  std::vector<ExpiryListener> expiry_listeners_;
  std::set<std::string> active_run_ids_;
  std::multiset<std::string> awaited_run_ids_;  // One for each run that awaits its predecessor.
  int64_t active_storage_bytes_ = 0;
  std::vector<Listener> listeners_;
  std::vector<Listener> summary_listeners_;
};

bool is_holder(const pb::RunSummary& summary, const pb::NodeReference& node);
// Does nothing if `node` is a holder already.
void add_holder(pb::RunSummary& summary, const pb::NodeReference& node);

}  // namespace parareal
