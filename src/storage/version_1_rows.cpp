#include "storage/version_1_rows.h"

#include <algorithm>
#include <vector>

#include "protocol/state.pb.h"

namespace parareal {
namespace {

// Returns an empty message for a row that is missing or does not parse.
template <typename Message>
Message parse_row(const MetadataValues& values, const std::string& key) {
  Message message;
  const auto row = values.find(key);
  return row != values.end() && message.ParseFromString(row->second) ? message : Message();
}

bool are_all_holders_retired(const MetadataValues& values, const pb::RunSummary& summary) {
  return std::ranges::all_of(summary.holders(), [&](const pb::NodeReference& holder) {
    const auto member = parse_row<pb::Member>(values, "member/" + holder.name());
    return member.mode() == pb::NODE_MODE_REMOVED ||
           std::ranges::count(member.retired_disk_ids(), holder.disk_id()) > 0;
  });
}

bool is_run_consistent(const MetadataValues& values, const std::string& run_id) {
  const auto published = parse_row<pb::RunSummary>(values, "run/" + run_id);
  const auto record = parse_row<pb::StoredRecord>(values, "record/" + run_id);
  const pb::RunSummary& decided = record.decided().summary();
  if (published.run_id() != run_id) return false;
  // Such a run is deleted without a new version or an outcome.
  if (are_all_holders_retired(values, published)) return true;
  for (const pb::RunSummary* summary : {&published, &decided}) {
    if (summary->is_deleted() && summary->state() == pb::RUN_STATE_RUNNING) return false;
  }
  return published.version() != decided.version() ||
         published.SerializeAsString() == decided.SerializeAsString();
}

// False for a row that would be used before the other holders can outvote it. They have it too.
bool is_row_corroborated(const MetadataValues& values, const std::string& key) {
  const std::string name = key.substr(key.rfind('/') + 1);
  if (key.starts_with("saved/"))
    return std::to_string(parse_row<pb::SavedSlice>(values, key).certificate().slice_index()) ==
           name;
  if (key.starts_with("member/")) return parse_row<pb::Member>(values, key).name() == name;
  if (!key.starts_with("record/") && !key.starts_with("run/")) return true;
  const auto record = parse_row<pb::StoredRecord>(values, "record/" + name);
  if (key.starts_with("record/")) return record.decided().summary().run_id() == name;
  const auto published = parse_row<pb::RunSummary>(values, key);
  return published.is_deleted() || are_all_holders_retired(values, published) ||
         published.version() == record.decided().summary().version();
}

}  // namespace

int erase_inconsistent_runs(MetadataValues& values) {
  std::vector<std::string> run_ids;
  for (const auto& [key, value] : values) {
    if (key.starts_with("run/")) run_ids.push_back(key.substr(key.find('/') + 1));
  }
  std::erase_if(run_ids, [&](const auto& run_id) { return is_run_consistent(values, run_id); });
  for (const std::string& run_id : run_ids) {
    values.erase("run/" + run_id);
    values.erase("record/" + run_id);
  }
  return static_cast<int>(run_ids.size());
}

void mark_unverified_records(MetadataValues& values) {
  std::erase_if(values, [&](const auto& row) { return !is_row_corroborated(values, row.first); });
  for (auto& [key, value] : values) {
    if (!key.starts_with("record/")) continue;
    auto record = parse_row<pb::StoredRecord>(values, key);
    record.set_is_unverified(record.decided().has_definition());
    value = record.SerializeAsString();
  }
}

}  // namespace parareal
