// The clusters from which the directories of one recovery come, and their precedence.
//
// Run IDs derive from request IDs, and those of data sets and tokens from names. Two clusters that
// descend from one backup can therefore give one ID different contents, and the versions of their
// registers are not comparable.
#pragma once

#include <set>
#include <vector>

#include "common/cluster_id.h"
#include "protocol/recovery.pb.h"

namespace parareal {

struct SourceCluster {
  // Whether this cluster's view of an ID replaces that of `other`: it has members and `other` has
  // none, or they are equal in that and this one was recovered from `other`.
  bool overrides(const SourceCluster& other) const;

  // 0 for the first cluster of the lineage, whose directories may have several IDs or none.
  ClusterId id = 0;
  std::set<ClusterId> ancestor_ids = {};
  bool has_members = false;  // One of its directories is a member's own, not a merged one.
  int rank = 0;              // Distinct, and lower than that of each cluster that it overrides.
  std::vector<const pb::DirectoryInventory*> directories = {};
};

// Whether the directory has ever been in a cluster.
bool has_cluster_data(const pb::DirectoryInventory& directory);

// In order of rank. The result does not depend on which host calls it with these `inventories`.
std::vector<SourceCluster> list_source_clusters(
    const std::vector<const pb::NodeInventory*>& inventories);

}  // namespace parareal
