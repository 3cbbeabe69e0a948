// The summary of every run. A summary enters only once a majority of the run's holders has it.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "protocol/membership/gossip_table.h"
#include "protocol/state.pb.h"

namespace parareal {

inline constexpr const char* kRunKeyPrefix = "run/";

// Whether `candidate` supersedes `current`. A tombstone supersedes every other summary.
bool is_newer_summary(const pb::RunSummary& candidate, const pb::RunSummary& current);

class Catalog {
 public:
  using Listener = std::function<void(const pb::RunSummary& summary)>;

  Catalog(MetadataWriter& metadata, const StoredState& stored_state);

  GossipTable<pb::RunSummary>& get_table() { return table_; }
  const pb::RunSummary* find(const std::string& run_id) const { return table_.find(run_id); }
  // Both are false for an unknown run.
  bool has_ended(const std::string& run_id) const;
  bool is_deleted(const std::string& run_id) const;
  // The runs that have not ended.
  const std::set<std::string>& get_active_run_ids() const { return active_run_ids_; }

  // `listener` is called when a run appears, ends or is deleted, but not when its holders change.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  // `listener` is called for every change of a summary.
  void add_summary_listener(Listener listener) {
    summary_listeners_.push_back(std::move(listener));
  }
  void merge(const pb::RunSummary& summary, bool is_rumor);

 private:
  GossipTable<pb::RunSummary> table_;
  std::set<std::string> active_run_ids_;
  std::vector<Listener> listeners_;
  std::vector<Listener> summary_listeners_;
};

bool is_holder(const pb::RunSummary& summary, const pb::NodeReference& node);
// Does nothing if `node` is a holder already.
void add_holder(pb::RunSummary& summary, const pb::NodeReference& node);

}  // namespace parareal
