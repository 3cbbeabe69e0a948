#include "protocol/recovery/source_clusters.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

namespace parareal {

bool SourceCluster::overrides(const SourceCluster& other) const {
  if (has_members != other.has_members) return has_members;
  return other.id == 0 ? id != 0 : ancestor_ids.contains(other.id);
}

bool has_cluster_data(const pb::DirectoryInventory& directory) {
  return directory.has_cluster() || !directory.runs().empty() || !directory.records().empty();
}

std::vector<SourceCluster> list_source_clusters(
    const std::vector<const pb::NodeInventory*>& inventories) {
  // A damaged directory may have its cluster's ID without the ancestors.
  std::map<ClusterId, SourceCluster> clusters_by_id;
  for (const pb::NodeInventory* inventory : inventories) {
    for (const pb::DirectoryInventory& directory : inventory->directories()) {
      const pb::ClusterIdentity& identity = directory.cluster();
      if (identity.ancestor_ids().empty()) continue;
      clusters_by_id[identity.id()] = {
          identity.id(), {identity.ancestor_ids().begin(), identity.ancestor_ids().end()}};
    }
  }
  for (const pb::NodeInventory* inventory : inventories) {
    for (const pb::DirectoryInventory& directory : inventory->directories()) {
      const ClusterId id = directory.cluster().id();
      SourceCluster& cluster = clusters_by_id[clusters_by_id.contains(id) ? id : 0];
      cluster.directories.push_back(&directory);
      cluster.has_members |=
          &directory == &inventory->directories(0) && has_cluster_data(directory);
    }
  }
  std::vector<SourceCluster> clusters;
  clusters.reserve(clusters_by_id.size());
  for (auto& [id, cluster] : clusters_by_id) clusters.push_back(std::move(cluster));
  std::ranges::sort(clusters, std::greater(), [](const SourceCluster& cluster) {
    return std::tuple(cluster.has_members, cluster.ancestor_ids.size(), cluster.id);
  });
  for (int rank = 0; rank < std::ssize(clusters); ++rank) clusters[rank].rank = rank;
  return clusters;
}

}  // namespace parareal
