#include "cli/cluster/cluster_creation.h"

#include <algorithm>

#include "cli/support/console.h"
#include "daemon/cluster_binding.h"
#include "daemon/member_file.h"
#include "daemon/mount_record.h"
#include "job/cluster_id_key.h"
#include "protocol/gossip/cluster_identity.h"
#include "storage/data_directory.h"
#include "storage/offline_metadata.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

Result<StoredState> read_stored_state(const fs::path& data_directory) {
  Result<MetadataSnapshot> snapshot = read_metadata_snapshot(data_directory);
  RETURN_IF_ERROR(snapshot);
  return StoredState{std::move(snapshot->values), {}};
}

Result<void> write_founding_directory(const fs::path& data_directory, ClusterId cluster_id) {
  const auto lock = lock_data_directory(data_directory, /*timeout=*/{});
  RETURN_IF_ERROR(lock);
  pb::ClusterIdentity identity;
  identity.set_id(cluster_id);
  return replace_metadata(data_directory, make_founding_rows(identity));
}

// Returns 0 for a directory that is in no cluster.
Result<ClusterId> read_stored_cluster_id(const fs::path& data_directory) {
  std::vector<ClusterId> ids = list_stored_cluster_ids(data_directory, {});
  if (!ids.empty()) return ids.front();
  const Result<StoredState> state = read_stored_state(data_directory);
  RETURN_IF_ERROR(state);
  return load_cluster_identity(*state).id();
}

// Whether the cluster may survive on a disk that is damaged, unmounted or not among `configs`.
bool may_have_other_data(const std::vector<DaemonConfig>& configs) {
  std::set<std::string> addresses;
  for (const DaemonConfig& config : configs) addresses.insert(config.node.address);
  return std::ranges::any_of(configs, [&](const DaemonConfig& config) {
    const Result<MemberList> list = read_member_file(config.member_file);
    const Result<MetadataSnapshot> snapshot = read_metadata_snapshot(config.data_directory);
    return !check_mount_point(config) || !snapshot || snapshot->is_damaged ||
           has_cluster_rows(snapshot->values) || !list ||
           !std::ranges::all_of(list->addresses,
                                [&](const auto& address) { return addresses.contains(address); });
  });
}

// The data directory comes last, so that an interrupted call leaves no data and is repeated.
Result<void> found_local_cluster(const std::vector<DaemonConfig>& configs,
                                 const fs::path& client_config_path) {
  const ClusterId cluster_id = generate_cluster_id();
  if (const ClusterId former_id = configs.front().node.cluster_id; former_id != 0) {
    print_note(fmt::format(
        "warning: no node has data of cluster_id={}, so the nodes form the empty cluster_id={}",
        format_cluster_id(former_id), format_cluster_id(cluster_id)));
  }
  RETURN_IF_ERROR(store_configured_cluster_id(client_config_path, cluster_id));
  for (const DaemonConfig& config : configs) {
    RETURN_IF_ERROR(store_configured_cluster_id(config.config_file, cluster_id));
  }
  return write_founding_directory(configs.front().data_directory, cluster_id);
}

}  // namespace

std::vector<fs::path> list_host_configs(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code ignored_error;
  for (const auto& host : fs::directory_iterator(directory / kHostsDirectoryName, ignored_error)) {
    const fs::path path = host.path() / kHostConfigFileName;
    if (fs::exists(path)) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

Result<ClusterId> create_cluster(const std::vector<fs::path>& config_paths,
                                 const fs::path& data_directory) {
  const Result<StoredState> state = read_stored_state(data_directory);
  RETURN_IF_ERROR(state);
  const ClusterId unused_id = is_unused_disk(*state) ? load_cluster_identity(*state).id() : 0;
  for (const fs::path& path : config_paths) {
    const Result<ClusterId> configured_id = read_configured_cluster_id(path);
    RETURN_IF_ERROR(configured_id);
    // An interrupted call has not reached the last file.
    if (*configured_id == 0 || (*configured_id == unused_id && path != config_paths.back()))
      continue;
    return make_error(ErrorCode::kConflict,
                      "{} has cluster_id={} already. Its node joins that cluster, also with an "
                      "empty disk; if the cluster has lost its majority, run `parareal cluster "
                      "recover`",
                      path.string(), format_cluster_id(*configured_id));
  }
  if (unused_id == 0 && (has_cluster_rows(state->metadata) ||
                         !list_stored_cluster_ids(data_directory, *state).empty())) {
    return make_error(ErrorCode::kConflict,
                      "data_directory={} has the data of a cluster; expected an empty directory",
                      data_directory.string());
  }
  const ClusterId cluster_id = unused_id == 0 ? generate_cluster_id() : unused_id;
  RETURN_IF_ERROR(write_founding_directory(data_directory, cluster_id));
  for (const fs::path& path : config_paths) {
    RETURN_IF_ERROR(store_configured_cluster_id(path, cluster_id));
  }
  return cluster_id;
}

Result<void> assign_local_cluster_id(const ClusterDirectory& directory) {
  const std::vector<LocalNode> nodes = directory.list_included_nodes();
  // Of the nodes without data. An upgraded node with data stores its ID itself.
  std::vector<DaemonConfig> configs;
  ClusterId stored_id = 0;
  for (const LocalNode& node : nodes) {
    // The node itself reports invalid files.
    Result<DaemonConfig> config = read_daemon_config(node.get_config_path());
    if (!config) continue;
    const Result<ClusterId> own_id = read_stored_cluster_id(config->data_directory);
    if (!own_id || *own_id == 0) {
      configs.push_back(*std::move(config));
    } else if (stored_id == 0) {
      stored_id = *own_id;
    }
  }
  const fs::path client_config_path = directory.get_client_config_path();
  if (configs.size() == nodes.size() && std::ranges::none_of(nodes, &LocalNode::is_running) &&
      !may_have_other_data(configs)) {
    return found_local_cluster(configs, client_config_path);
  }
  const Result<ClusterId> client_id = read_configured_cluster_id(client_config_path);
  RETURN_IF_ERROR(client_id);
  const ClusterId cluster_id = *client_id == 0 ? stored_id : *client_id;
  if (cluster_id == 0) return {};
  for (const DaemonConfig& config : configs) {
    if (config.node.cluster_id != 0) continue;
    RETURN_IF_ERROR(store_configured_cluster_id(config.config_file, cluster_id));
  }
  return store_configured_cluster_id(client_config_path, cluster_id);
}

}  // namespace parareal::cli
