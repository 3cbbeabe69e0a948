#include "protocol/recovery/recovery_plan.h"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "protocol/blobs/blob_table.h"
#include "protocol/blobs/job_blobs.h"
#include "protocol/gossip/cluster_identity.h"
#include "protocol/placement/record_group.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/record_state.h"
#include "protocol/recovery/data_set_merge.h"
#include "protocol/recovery/ensemble_merge.h"
#include "protocol/recovery/predecessor_links.h"
#include "protocol/recovery/retry_links.h"
#include "protocol/slices/saved_blobs.h"
#include "protocol/slices/slice.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

// The holder of every lost record. It is retired, so that requests get `record_lost`. The ID of a
// real disk is odd.
constexpr uint64_t kLostDiskId = 2;

using Metadata = std::map<std::string, std::string>;
using InventoriesByName = std::map<std::string, const pb::NodeInventory*>;
using Directories = std::vector<const pb::DirectoryInventory*>;
using BlobLocations = std::unordered_map<std::string_view, Members>;

std::vector<ClusterId> list_lineage_ids(const pb::ClusterIdentity& identity) {
  std::vector<ClusterId> ids = list_cluster_ids(identity);
  ids.insert(ids.end(), identity.ancestor_ids().begin(), identity.ancestor_ids().end());
  return ids;
}

// Fails unless the clusters are connected by common ancestors.
Result<std::set<ClusterId>> collect_ancestor_ids(Directories directories) {
  if (std::ranges::none_of(directories,
                           [](const auto* directory) { return has_cluster_data(*directory); })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "none of the {} data directories, such as {}, has data of a cluster",
                      directories.size(), directories.front()->path());
  }
  std::erase_if(directories, [](const auto* directory) { return !directory->has_cluster(); });
  std::set<ClusterId> ids;
  if (directories.empty()) return ids;
  const pb::DirectoryInventory& first = *directories.front();
  ids.insert(first.cluster().id());
  const auto add_if_related = [&](const pb::DirectoryInventory* directory) {
    const std::vector<ClusterId> lineage = list_lineage_ids(directory->cluster());
    if (std::ranges::none_of(lineage, [&](ClusterId id) { return ids.contains(id); })) return false;
    ids.insert(lineage.begin(), lineage.end());
    return true;
  };
  while (std::erase_if(directories, add_if_related) > 0) {
  }
  if (directories.empty()) return ids;
  return make_error(ErrorCode::kConflict,
                    "{} has cluster_id={}, but {} has the unrelated cluster_id={}; leave one out",
                    first.path(), format_cluster_id(first.cluster().id()),
                    directories.front()->path(),
                    format_cluster_id(directories.front()->cluster().id()));
}

void plan_members(const InventoriesByName& inventories, const SourceCluster& first_cluster,
                  RecoveryPlan& plan) {
  std::map<std::string, pb::Member> former_members;
  for (const pb::DirectoryInventory* directory : first_cluster.directories) {
    for (const pb::Member& member : directory->members()) {
      former_members[member.name()] = merge_members(member, former_members[member.name()]);
    }
  }
  for (const auto& [name, member] : former_members) {
    if (member.mode() != pb::NODE_MODE_REMOVED && !inventories.contains(name)) {
      plan.absent_names.push_back(name);
    }
  }
  for (const auto& [name, inventory] : inventories) {
    pb::Member& member = plan.members.emplace_back();
    member.set_name(name);
    pb::Member::Process& process = *member.mutable_process();
    process = inventory->process();
    // A run awaits a node that has its model and has not started yet.
    *process.mutable_models() = former_members[name].process().models();
    process.set_disk_id(compute_hash(name, plan.identity.id()) | 1);
    member.add_known_disk_ids(process.disk_id());
  }
}

// Lists a copy in each of two failure domains, if the blob has that many.
void list_copies(const Members& locations, Copies& copies) {
  copies.Clear();
  std::set<std::string_view> domains;
  for (const pb::Member* member : locations) {
    if (domains.size() == kRequiredCopyCount) break;
    if (domains.insert(member->process().failure_domain()).second) {
      *copies.Add() = make_reference(*member);
    }
  }
}

void place_run(const std::vector<pb::Member>& members, const BlobLocations& locations,
               RecoveredRun& run) {
  const auto find_locations = [&](const pb::Blob& blob) {
    const auto entry = locations.find(blob.digest());
    return entry == locations.end() ? Members() : entry->second;
  };
  for (pb::SavedSlice& slice : run.slices) {
    slice.set_revision(1);
    bool is_output_missing = false;
    for (const BlobRole role : list_blob_roles(slice)) {
      Copies& copies = get_mutable_copies(slice, role);
      list_copies(find_locations(get_blob(slice, role)), copies);
      is_output_missing |= is_solve_output(role) && copies.empty();
    }
    run.missing_output_count += is_output_missing;
  }

  std::set<const pb::Member*> input_holders;
  for (const JobBlob& input : list_job_blobs(run.value.definition().job())) {
    const Members holders = find_locations(input.blob);
    input_holders.insert(holders.begin(), holders.end());
    run.missing_input_count += holders.empty();
  }
  for (const pb::Blob& blob : run.value.definition().data_set().content().blobs())
    run.missing_input_count += find_locations(blob).empty();
  pb::RunSummary& summary = *run.value.mutable_summary();
  Members candidates;
  for (const pb::Member& member : members) candidates.push_back(&member);
  sort_by_rendezvous_hash(candidates, summary.run_id(),
                          [](const pb::Member* member) -> const auto& { return member->name(); });
  std::ranges::stable_partition(
      candidates, [&](const pb::Member* member) { return input_holders.contains(member); });
  summary.clear_holders();
  for (const pb::Member* member : choose_group(candidates)) {
    *summary.add_holders() = make_reference(*member);
  }
}

void mark_record_lost(pb::Member& first_member, pb::RunSummary& summary) {
  if (first_member.retired_disk_ids().empty()) first_member.add_retired_disk_ids(kLostDiskId);
  summary.clear_holders();
  pb::NodeReference& holder = *summary.add_holders();
  holder.set_name(first_member.name());
  holder.set_disk_id(kLostDiskId);
  // It must not count among the active runs.
  if (summary.state() == pb::RUN_STATE_RUNNING) summary.set_state(pb::RUN_STATE_FAILED);
}

RecoveredRuns merge_runs(const std::vector<SourceCluster>& clusters, int64_t wall_time_ms) {
  EvidenceById evidence_by_run_id;
  for (const SourceCluster& cluster : clusters) {
    const auto get_evidence = [&](const std::string& run_id) -> ClusterEvidence& {
      return evidence_by_run_id[run_id].try_emplace(cluster.rank, &cluster).first->second;
    };
    for (const pb::DirectoryInventory* directory : cluster.directories) {
      for (const pb::RunSummary& summary : directory->runs())
        get_evidence(summary.run_id()).summaries.push_back(&summary);
      for (const pb::DirectoryInventory::Record& record : directory->records())
        get_evidence(record.stored().decided().summary().run_id()).records.push_back(&record);
    }
  }
  RecoveredRuns runs;
  for (const auto& [run_id, evidence] : evidence_by_run_id)
    runs[run_id] = merge_run(evidence, wall_time_ms, evidence_by_run_id);
  merge_data_sets(runs);
  separate_ensembles(evidence_by_run_id, runs);
  check_predecessor_links(evidence_by_run_id, runs);
  check_retry_links(evidence_by_run_id, runs);
  return runs;
}

void plan_runs(const InventoriesByName& inventories, const std::vector<SourceCluster>& clusters,
               RecoveryPlan& plan) {
  BlobLocations locations;
  int64_t wall_time_ms = 0;
  for (const pb::Member& member : plan.members) {
    const pb::NodeInventory& inventory = *inventories.at(member.name());
    wall_time_ms = std::max(wall_time_ms, inventory.created_at_ms());
    for (const pb::DirectoryInventory& directory : inventory.directories()) {
      for (const Digest& digest : directory.blob_digests()) locations[digest].push_back(&member);
    }
  }
  RecoveredRuns runs = merge_runs(clusters, wall_time_ms);
  for (auto& [run_id, run] : runs) {
    if (run.value.has_definition()) {
      update_index_entry(run.value);
      place_run(plan.members, locations, run);
    } else if (!run.value.summary().is_deleted()) {
      mark_record_lost(plan.members.front(), *run.value.mutable_summary());
    }
  }
  find_damaged_data_sets(runs);
  for (auto& [run_id, run] : runs) plan.runs.push_back(std::move(run));
}

void add_member_rows(const RecoveryPlan& plan, const std::string& own_name, Metadata& metadata) {
  // Without a roster_hash, the members settle it again once they have started.
  pb::SettledRoster roster;
  roster.set_has_version_2_groups(true);
  roster.set_change_count(plan.members.size());
  for (const pb::Member& member : plan.members) {
    metadata[kMemberKeyPrefix + member.name()] = member.SerializeAsString();
    pb::SettledRoster::Entry& entry = *roster.add_entries();
    *entry.mutable_node() = make_reference(member);
    entry.set_failure_domain(member.process().failure_domain());
    if (member.name() == own_name) metadata[kIdentityKey] = entry.node().SerializeAsString();
  }
  metadata[kSettledRosterKey] = roster.SerializeAsString();
  for (const auto& [key, value] : make_founding_rows(plan.identity)) metadata[key] = value;
}

void add_record_rows(const RecoveredRun& run, Metadata& metadata) {
  const std::string& run_id = run.value.summary().run_id();
  pb::StoredRecord record;
  *record.mutable_decided() = run.value;
  metadata[kRecordKeyPrefix + run_id] = record.SerializeAsString();
  for (const pb::SavedSlice& slice : run.slices) {
    const int slice_index = slice.certificate().slice_index();
    metadata[get_saved_slice_key_prefix(run_id) + std::to_string(slice_index)] =
        slice.SerializeAsString();
  }
}

void add_pin_rows(const RecoveredRun& run, const std::unordered_set<std::string_view>& digests,
                  Metadata& metadata) {
  std::map<Digest, int> expiry_counts;  // As in StoredPin.
  const auto require_blob = [&](const pb::Blob& blob, int expiry_count) {
    if (!digests.contains(blob.digest())) return;
    int& count = expiry_counts.emplace(blob.digest(), expiry_count).first->second;
    count = count == 0 || expiry_count == 0 ? 0 : std::max(count, expiry_count);
  };
  for (const JobBlob& input : list_job_blobs(run.value.definition().job())) {
    require_blob(input.blob, 0);
  }
  for (const pb::Blob& blob : run.value.definition().data_set().content().blobs())
    require_blob(blob, 0);
  for (const pb::SavedSlice& slice : run.slices) {
    for (const BlobRole role : list_blob_roles(slice)) {
      require_blob(get_blob(slice, role),
                   is_checkpoint_blob(role) ? slice.checkpoint().expiry_saved_count() : 0);
    }
  }
  pb::StoredPin pin;
  pin.set_run_id(run.value.summary().run_id());
  for (const auto& [digest, expiry_count] : expiry_counts) {
    pin.set_digest(digest);
    pin.set_expiry_saved_count(expiry_count);
    metadata[get_pin_key(pin.run_id(), digest)] = pin.SerializeAsString();
  }
}

void erase_rows(Metadata& metadata, const std::string& key_prefix) {
  auto row = metadata.lower_bound(key_prefix);
  while (row != metadata.end() && row->first.starts_with(key_prefix)) row = metadata.erase(row);
}

}  // namespace

pb::DirectoryInventory make_directory_inventory(const StoredState& stored_state) {
  pb::DirectoryInventory inventory;
  DigestBuilder digest_builder;
  for (const auto& [key, value] : stored_state.metadata) {
    const std::string row = fmt::format("{}:{}:{}{}", key.size(), value.size(), key, value);
    digest_builder.append(std::as_bytes(std::span(row)));
  }
  inventory.set_metadata_digest(digest_builder.finish());
  for (const auto& node : load_messages<pb::NodeReference>(stored_state, kIdentityKey)) {
    inventory.set_node_name(node.name());
  }
  if (const pb::ClusterIdentity identity = load_cluster_identity(stored_state);
      identity.id() != 0) {
    *inventory.mutable_cluster() = identity;
  }
  for (auto& member : load_messages<pb::Member>(stored_state, kMemberKeyPrefix)) {
    *inventory.add_members() = std::move(member);
  }
  for (auto& summary : load_messages<pb::RunSummary>(stored_state, kRunKeyPrefix)) {
    *inventory.add_runs() = std::move(summary);
  }
  for (auto& stored : load_messages<pb::StoredRecord>(stored_state, kRecordKeyPrefix)) {
    const std::string run_id = stored.decided().summary().run_id();
    if (!is_valid_register(stored.decided(), run_id) ||
        (!is_created(stored.decided().summary()) && !stored.acceptor().has_accepted_value())) {
      continue;
    }
    pb::DirectoryInventory::Record& record = *inventory.add_records();
    *record.mutable_stored() = std::move(stored);
    for (auto& slice :
         load_messages<pb::SavedSlice>(stored_state, get_saved_slice_key_prefix(run_id))) {
      *record.add_slices() = std::move(slice);
    }
  }
  inventory.mutable_blob_digests()->Assign(stored_state.blob_digests.begin(),
                                           stored_state.blob_digests.end());
  return inventory;
}

Result<RecoveryPlan> plan_recovery(const std::vector<pb::NodeInventory>& inventories) {
  InventoriesByName inventories_by_name;
  for (const pb::NodeInventory& inventory : inventories) {
    if (!inventories_by_name.emplace(inventory.name(), &inventory).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} is given twice; pass its other data directories with --merge",
                        inventory.name());
    }
  }
  Directories directories;
  std::vector<const pb::NodeInventory*> sorted_inventories;
  ClusterId cluster_id = 0;
  for (const auto& [name, inventory] : inventories_by_name) {
    sorted_inventories.push_back(inventory);
    cluster_id = compute_hash(fmt::format("{}:{}", name, inventory->inventory_id()), cluster_id);
    for (const auto& directory : inventory->directories()) directories.push_back(&directory);
  }
  if (directories.empty()) return Error{ErrorCode::kInvalidArgument, "no node is left to recover"};
  const Result<std::set<ClusterId>> ancestor_ids = collect_ancestor_ids(directories);
  RETURN_IF_ERROR(ancestor_ids);

  RecoveryPlan plan;
  plan.identity.set_id(cluster_id | 1);
  plan.identity.mutable_ancestor_ids()->Assign(ancestor_ids->begin(), ancestor_ids->end());
  const std::vector<SourceCluster> clusters = list_source_clusters(sorted_inventories);
  plan_members(inventories_by_name, clusters.front(), plan);
  plan_runs(inventories_by_name, clusters, plan);
  return plan;
}

Metadata make_recovered_rows(const RecoveryPlan& plan, const pb::NodeInventory& inventory,
                             Metadata metadata) {
  CHECK(std::ranges::count(plan.members, inventory.name(), &pb::Member::name) == 1,
        "node {} is no member of the recovered cluster", inventory.name());
  // If the recovery is interrupted, the new holders may still lack these. A node that is no holder
  // erases them once it runs. The record of a data set may have got another ID.
  std::vector<bool> keeps_records;
  keeps_records.reserve(plan.runs.size());
  for (const RecoveredRun& run : plan.runs) {
    keeps_records.push_back(run.value.summary().is_data_set() ||
                            metadata.contains(kRecordKeyPrefix + run.value.summary().run_id()));
  }
  // A slice log does not name its job, so it may belong to another one with the run's ID.
  for (const char* prefix : {kMemberKeyPrefix, kRunKeyPrefix, kRecordKeyPrefix,
                             kSavedSliceKeyPrefix, kRunEndKeyPrefix, kSliceKeyPrefix}) {
    erase_rows(metadata, prefix);
  }
  add_member_rows(plan, inventory.name(), metadata);
  std::unordered_set<std::string_view> digests;
  for (const pb::DirectoryInventory& directory : inventory.directories()) {
    digests.insert(directory.blob_digests().begin(), directory.blob_digests().end());
  }
  for (size_t index = 0; index < plan.runs.size(); ++index) {
    const RecoveredRun& run = plan.runs[index];
    const pb::RunSummary& summary = run.value.summary();
    metadata[kRunKeyPrefix + summary.run_id()] = summary.SerializeAsString();
    if (!run.value.has_definition()) continue;
    add_pin_rows(run, digests, metadata);
    if (keeps_records[index] ||
        std::ranges::count(summary.holders(), inventory.name(), &pb::NodeReference::name) > 0) {
      add_record_rows(run, metadata);
    }
  }
  return metadata;
}

}  // namespace parareal
