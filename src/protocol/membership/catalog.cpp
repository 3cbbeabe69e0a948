#include "protocol/membership/catalog.h"

#include <algorithm>
#include <tuple>

#include "protocol/membership/messenger.h"
#include "protocol/membership/run_control.h"

namespace parareal {
namespace {

constexpr Intervals kRetentionTime{60};
// An ended run may be deleted, or get other holders.
constexpr Intervals kEndedRunLookupPeriod{10};

bool awaits_predecessor(const pb::RunSummary& summary) {
  return is_active(summary) && summary.index_entry().awaits_predecessor();
}

}  // namespace

bool is_active(const pb::RunSummary& summary) {
  return summary.state() == pb::RUN_STATE_RUNNING && !summary.is_deleted();
}

bool awaits_start(const pb::RunSummary& summary) {
  return is_active(summary) && summary.awaits_start();
}

bool is_newer_summary(const pb::RunSummary& candidate, const pb::RunSummary& current) {
  const auto get_order = [](const pb::RunSummary& summary) {
    return std::tuple(summary.is_deleted(), summary.state() != pb::RUN_STATE_RUNNING,
                      summary.version());
  };
  if (get_order(candidate) != get_order(current)) return get_order(candidate) > get_order(current);
  // One version has two values only after a majority of its holders' disks was lost.
  return candidate.version() > 0 && candidate.SerializeAsString() > current.SerializeAsString();
}

Catalog::Catalog(const Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state)
    : runtime_(runtime), table_(kRunKeyPrefix, metadata) {
  visit_messages<pb::RunSummary>(stored_state, kRunKeyPrefix, [this](const auto& summary) {
    table_.restore(summary.run_id(), summary);
    if (has_ended(summary.run_id())) return;
    active_run_ids_.insert(summary.run_id());
    active_storage_bytes_ += summary.storage_bytes();
    if (awaits_predecessor(summary))
      awaited_run_ids_.insert(summary.index_entry().predecessor_run_id());
    if (!summary.awaits_start()) active_table_.restore(summary.run_id(), summary);
  });
}

bool Catalog::has_ended(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary ? !is_active(*summary)
                 : runtime_.is_compute_node() && !retentions_.contains(run_id);
}

bool Catalog::is_dormant(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary ? !is_active(*summary) || summary->awaits_start() : has_ended(run_id);
}

bool Catalog::is_deleted(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary && summary->is_deleted();
}

bool Catalog::is_held(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary && (parareal::is_held(*summary) || summary->awaits_resume());
}

bool Catalog::has_released_checkpoints(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return has_ended(run_id) &&
         (!summary || summary->is_deleted() || summary->state() == pb::RUN_STATE_COMPLETE);
}

int Catalog::get_thinned_slice_count(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary && !summary->is_deleted() ? summary->thinned_slice_count() : 0;
}

void Catalog::merge(const pb::RunSummary& summary, bool is_rumor) {
  if (!is_valid_run_id(summary.run_id()) || summary.version() == 0) return;
  const pb::RunSummary* known = find(summary.run_id());
  if (known && !is_newer_summary(summary, *known)) return;
  if (runtime_.is_compute_node() && awaits_start(summary)) return;
  if (runtime_.is_compute_node() && !is_active(summary)) {
    if (!known && !retentions_.contains(summary.run_id())) return;
    // The summary stays for a while, to correct the nodes that miss its rumor.
    if (known && is_active(*known))
      retentions_[summary.run_id()] = {runtime_.get_time(), runtime_.get_time()};
  }
  const bool has_same_state = known && known->state() == summary.state() &&
                              known->is_deleted() == summary.is_deleted() &&
                              known->awaits_start() == summary.awaits_start() &&
                              known->awaits_resume() == summary.awaits_resume() &&
                              known->control().version() == summary.control().version();
  if (known && is_active(*known)) active_storage_bytes_ -= known->storage_bytes();
  if (is_active(summary)) active_storage_bytes_ += summary.storage_bytes();
  if (known && awaits_predecessor(*known))
    awaited_run_ids_.extract(known->index_entry().predecessor_run_id());
  if (awaits_predecessor(summary))
    awaited_run_ids_.insert(summary.index_entry().predecessor_run_id());
  table_.put(summary.run_id(), summary, is_rumor);
  if (is_active(summary) && !summary.awaits_start()) {
    active_table_.restore(summary.run_id(), summary);
  } else {
    active_table_.erase(summary.run_id());
  }
  for (const Listener& listener : summary_listeners_) listener(summary);
  if (has_same_state) return;
  if (has_ended(summary.run_id())) {
    active_run_ids_.erase(summary.run_id());
  } else {
    active_run_ids_.insert(summary.run_id());
  }
  for (const Listener& listener : listeners_) listener(summary);
}

void Catalog::retain(const std::string& run_id) {
  if (runtime_.is_compute_node()) retentions_[run_id].used_at = runtime_.get_time();
}

void Catalog::merge_unverified(const pb::RunSummary& summary) {
  if (runtime_.is_compute_node() && !find(summary.run_id())) {
    retain(summary.run_id());
    retentions_.at(summary.run_id()).is_unverified = true;
  }
  merge(summary, /*is_rumor=*/false);
}

std::vector<std::string> Catalog::take_due_lookups() {
  std::vector<std::string> run_ids;
  for (auto& [run_id, retention] : retentions_) {
    const bool is_due = !find(run_id) || retention.is_unverified
                            ? runtime_.has_elapsed(retention.looked_up_at, kCallTimeout)
                            : has_ended(run_id) && retention.used_at - retention.looked_up_at >=
                                                       runtime_.get_duration(kEndedRunLookupPeriod);
    if (!is_due) continue;
    retention.looked_up_at = runtime_.get_time();
    run_ids.push_back(run_id);
  }
  return run_ids;
}

void Catalog::complete_lookup(const pb::RunSummary& summary) {
  const auto retention = retentions_.find(summary.run_id());
  if (retention == retentions_.end()) return;
  retention->second.is_unverified = false;
  merge(summary, /*is_rumor=*/active_run_ids_.contains(summary.run_id()));
}

void Catalog::remove_expired_runs() {
  std::vector<std::string> run_ids;
  std::erase_if(retentions_, [&](const auto& entry) {
    const auto& [run_id, retention] = entry;
    if (retention.is_unverified || !runtime_.has_elapsed(retention.used_at, kRetentionTime))
      return false;
    if (!active_run_ids_.contains(run_id)) run_ids.push_back(run_id);
    return true;
  });
  for (const std::string& run_id : run_ids) {
    table_.erase(run_id);
    for (const ExpiryListener& listener : expiry_listeners_) listener(run_id);
  }
}

bool is_holder(const pb::RunSummary& summary, const pb::NodeReference& node) {
  return std::ranges::any_of(summary.holders(),
                             [&](const auto& holder) { return is_same_disk(holder, node); });
}

void add_holder(pb::RunSummary& summary, const pb::NodeReference& node) {
  if (!is_holder(summary, node)) *summary.add_holders() = node;
}

}  // namespace parareal
