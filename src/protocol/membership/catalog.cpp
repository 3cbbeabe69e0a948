#include "protocol/membership/catalog.h"

#include <algorithm>
#include <tuple>

#include "protocol/membership/messenger.h"

namespace parareal {

bool is_newer_summary(const pb::RunSummary& candidate, const pb::RunSummary& current) {
  const auto get_order = [](const pb::RunSummary& summary) {
    return std::tuple(summary.is_deleted(), summary.state() != pb::RUN_STATE_RUNNING,
                      summary.version());
  };
  if (get_order(candidate) != get_order(current)) return get_order(candidate) > get_order(current);
  // One version has two values only after a majority of its holders' disks was lost.
  return candidate.version() > 0 && candidate.SerializeAsString() > current.SerializeAsString();
}

Catalog::Catalog(MetadataWriter& metadata, const StoredState& stored_state)
    : table_(kRunKeyPrefix, metadata) {
  for (const auto& summary : load_messages<pb::RunSummary>(stored_state, table_.get_key_prefix())) {
    table_.restore(summary.run_id(), summary);
    if (!has_ended(summary.run_id())) active_run_ids_.insert(summary.run_id());
  }
}

bool Catalog::has_ended(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary && (summary->state() != pb::RUN_STATE_RUNNING || summary->is_deleted());
}

bool Catalog::is_deleted(const std::string& run_id) const {
  const pb::RunSummary* summary = find(run_id);
  return summary && summary->is_deleted();
}

void Catalog::merge(const pb::RunSummary& summary, bool is_rumor) {
  if (!is_valid_run_id(summary.run_id()) || summary.version() == 0) return;
  const pb::RunSummary* known = find(summary.run_id());
  if (known && !is_newer_summary(summary, *known)) return;
  const bool has_same_state =
      known && known->state() == summary.state() && known->is_deleted() == summary.is_deleted();
  table_.put(summary.run_id(), summary, is_rumor);
  for (const Listener& listener : summary_listeners_) listener(summary);
  if (has_same_state) return;
  if (has_ended(summary.run_id())) {
    active_run_ids_.erase(summary.run_id());
  } else {
    active_run_ids_.insert(summary.run_id());
  }
  for (const Listener& listener : listeners_) listener(summary);
}

bool is_holder(const pb::RunSummary& summary, const pb::NodeReference& node) {
  return std::ranges::any_of(summary.holders(),
                             [&](const auto& holder) { return is_same_disk(holder, node); });
}

void add_holder(pb::RunSummary& summary, const pb::NodeReference& node) {
  if (!is_holder(summary, node)) *summary.add_holders() = node;
}

}  // namespace parareal
