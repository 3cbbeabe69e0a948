// Decides which cluster a node belongs to before it starts.
#pragma once

#include "common/cluster_id.h"
#include "daemon/daemon_config.h"

namespace parareal {

// Repeats the metadata's ID in the data directory, so that it survives damage to that row.
inline constexpr const char* kClusterIdFileName = "cluster_id";
// Marks a backup. Only `cluster recover` removes it.
inline constexpr const char* kRecoveryMarkerFileName = "needs_recovery";

Result<void> write_cluster_id_file(const std::filesystem::path& data_directory,
                                   ClusterId cluster_id);
// The ID and aliases of the cluster that the directory is in. Empty if it is in none.
std::vector<ClusterId> list_stored_cluster_ids(const std::filesystem::path& data_directory,
                                               const StoredState& stored_state);

// Fails for a backup. It precedes the opening of the metadata, which migrates an earlier format.
Result<void> check_recovery_marker(const std::filesystem::path& data_directory);

// Returns the configured ID. A configuration of format 4 or earlier has none, and stands for the
// cluster of the node's files. Fails with kInvalidArgument if those name none either, and with
// kConflict if the data directory may be another cluster's. A compute node needs no ID, and
// fails with kConflict on a storage node's directory.
Result<ClusterId> resolve_cluster_id(const DaemonConfig& config, const StoredState& stored_state);

}  // namespace parareal
