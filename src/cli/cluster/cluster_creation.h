// Founds a cluster. Its ID goes into the configurations, which may be deployed any number of times.
// The right to start without a peer goes only into the first node's data directory.
#pragma once

#include <filesystem>
#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "common/cluster_id.h"

namespace parareal::cli {

inline constexpr const char* kHostConfigFileName = "parareald.toml";
inline constexpr const char* kHostsDirectoryName = "hosts";

// The node configurations in a directory of `cluster init`, in order of host name.
std::vector<std::filesystem::path> list_host_configs(const std::filesystem::path& directory);

// Fails with kConflict if a configuration or `data_directory` is in a cluster, except that it
// completes an interrupted call.
Result<ClusterId> create_cluster(const std::vector<std::filesystem::path>& config_paths,
                                 const std::filesystem::path& data_directory);

// Gives every configuration the ID of the nodes' data. If there is no data, founds a cluster.
Result<void> assign_local_cluster_id(const ClusterDirectory& directory);

}  // namespace parareal::cli
