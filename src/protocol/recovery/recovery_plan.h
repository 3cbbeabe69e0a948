// The decisions of `cluster recover`: a new cluster as a pure function of stopped disks.
//
// Invariants:
// - Equal inventories give equal plans on every host, and different ones give different cluster
//   IDs. Nodes that have applied different plans therefore never meet.
// - Every holder of a record starts with its whole content, so no quorum depends on an absent disk.
// - No intact blob of a run that the plan keeps is left without a pin.
// - What a source cluster has and the plan lacks is marked in a RecoveredRun, for the report.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/core/node_config.h"
#include "protocol/recovery/run_merge.h"

namespace parareal {

struct RecoveryPlan {
  pb::ClusterIdentity identity;
  std::vector<pb::Member> members;
  std::vector<std::string> absent_names;  // Former members without an inventory.
  std::vector<RecoveredRun> runs;
};

// `stored_state.blob_digests` has only intact blobs.
pb::DirectoryInventory make_directory_inventory(const StoredState& stored_state);

// Fails if a name is repeated, if no disk is in a cluster, or if their clusters are unrelated.
Result<RecoveryPlan> plan_recovery(const std::vector<pb::NodeInventory>& inventories);

// Returns the new metadata of the node of `inventory`. `metadata` has the rows of its own
// directory, and the pins of the merged ones.
std::map<std::string, std::string> make_recovered_rows(const RecoveryPlan& plan,
                                                       const pb::NodeInventory& inventory,
                                                       std::map<std::string, std::string> metadata);

}  // namespace parareal
