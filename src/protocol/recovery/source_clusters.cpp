#include "protocol/recovery/source_clusters.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>
#include <utility>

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
  std::map<ClusterId, std::set<ClusterId>> ancestor_ids_by_id;
  for (const pb::NodeInventory* inventory : inventories) {
    for (const pb::DirectoryInventory& directory : inventory->directories()) {
      for (const ClusterId ancestor_id : directory.cluster().ancestor_ids())
        ancestor_ids_by_id[directory.cluster().id()].insert(ancestor_id);
    }
  }
  const auto get_source_id = [&](const pb::DirectoryInventory& directory) {
    const ClusterId id = directory.cluster().id();
    return ancestor_ids_by_id.contains(id) ? id : 0;
  };
  // An interrupted restore has already moved some of its members to another cluster.
  std::set<ClusterId> unrestored_ids;
  for (const pb::NodeInventory* inventory : inventories) {
    const pb::DirectoryInventory& own = inventory->directories(0);
    if (!own.is_backup() && has_cluster_data(own)) unrestored_ids.insert(get_source_id(own));
  }
  // A restored cluster differs from its merged original even before it has an ID of its own.
  std::map<std::pair<ClusterId, bool>, SourceCluster> clusters_by_key;
  for (const pb::NodeInventory* inventory : inventories) {
    for (const pb::DirectoryInventory& directory : inventory->directories()) {
      const bool is_member =
          &directory == &inventory->directories(0) && has_cluster_data(directory);
      const ClusterId id = get_source_id(directory);
      SourceCluster& cluster = clusters_by_key[{id, is_member && !unrestored_ids.contains(id)}];
      cluster.id = id;
      if (id != 0) cluster.ancestor_ids = ancestor_ids_by_id.at(id);
      cluster.has_members |= is_member;
      cluster.directories.push_back(&directory);
    }
  }
  std::vector<SourceCluster> clusters;
  clusters.reserve(clusters_by_key.size());
  for (auto& [key, cluster] : clusters_by_key) clusters.push_back(std::move(cluster));
  std::ranges::sort(clusters, std::greater(), [](const SourceCluster& cluster) {
    return std::tuple(cluster.has_members, cluster.ancestor_ids.size(), cluster.id);
  });
  for (int rank = 0; rank < std::ssize(clusters); ++rank) clusters[rank].rank = rank;
  return clusters;
}

}  // namespace parareal
