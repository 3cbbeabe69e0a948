#include "daemon/cluster_binding.h"

#include "common/atomic_file.h"
#include "common/file.h"
#include "protocol/gossip/cluster_identity.h"

namespace parareal {
namespace {

constexpr size_t kMaxIdFileSizeBytes = 64;

Result<ClusterId> read_cluster_id_file(const std::filesystem::path& data_directory) {
  const auto text = read_file(data_directory / kClusterIdFileName, kMaxIdFileSizeBytes);
  RETURN_IF_ERROR(text);
  return parse_cluster_id(text->substr(0, text->find('\n')));
}

}  // namespace

Result<void> write_cluster_id_file(const std::filesystem::path& data_directory,
                                   ClusterId cluster_id) {
  const Result<ClusterId> stored_id = read_cluster_id_file(data_directory);
  if (stored_id && *stored_id == cluster_id) return {};
  return replace_file(data_directory / kClusterIdFileName, format_cluster_id(cluster_id) + "\n");
}

std::vector<ClusterId> list_stored_cluster_ids(const std::filesystem::path& data_directory,
                                               const StoredState& stored_state) {
  std::vector<ClusterId> ids = list_cluster_ids(load_cluster_identity(stored_state));
  if (!ids.empty()) return ids;
  if (const Result<ClusterId> id = read_cluster_id_file(data_directory)) ids.push_back(*id);
  return ids;
}

Result<void> check_recovery_marker(const std::filesystem::path& data_directory) {
  std::error_code ignored_error;
  if (!std::filesystem::exists(data_directory / kRecoveryMarkerFileName, ignored_error)) return {};
  return make_error(ErrorCode::kConflict,
                    "data_directory={} has the file {}, so it is a backup; run `parareal cluster "
                    "recover` first",
                    data_directory.string(), kRecoveryMarkerFileName);
}

Result<ClusterId> resolve_cluster_id(const DaemonConfig& config, const StoredState& stored_state) {
  const auto stored_ids = list_stored_cluster_ids(config.data_directory, stored_state);
  if (config.node.role == pb::NODE_ROLE_COMPUTE) {
    if (stored_ids.empty() && !has_cluster_rows(stored_state.metadata))
      return config.node.cluster_id;
    return make_error(ErrorCode::kConflict,
                      "data_directory={} belongs to a storage node, and role=compute would delete "
                      "its saved copies; use another name and an empty data directory, and retire "
                      "the storage node with `parareal cluster drain` and `remove`",
                      config.data_directory.string());
  }
  if (stored_ids.empty() && has_cluster_rows(stored_state.metadata)) {
    return make_error(
        ErrorCode::kConflict,
        "data_directory={} is damaged and has lost its cluster ID; keep it, and start "
        "with an empty one, or run `parareal cluster recover`",
        config.data_directory.string());
  }
  const bool is_configured = config.node.cluster_id != 0;
  const std::vector<ClusterId> expected_ids =
      is_configured ? std::vector{config.node.cluster_id} : stored_state.member_list.cluster_ids;
  if (stored_ids.empty() && expected_ids.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has no cluster_id; copy that key from a member's configuration or, for a "
                      "new cluster, run `parareal cluster create`",
                      config.config_file.string());
  }
  if (!stored_ids.empty() && !expected_ids.empty() && !has_common_id(stored_ids, expected_ids)) {
    return make_error(ErrorCode::kConflict,
                      "data_directory={} has cluster_id={}, but {} has cluster_id={}, so they are "
                      "of different clusters; correct one of them, start with an empty data "
                      "directory, or repeat an interrupted `parareal cluster recover`",
                      config.data_directory.string(), format_cluster_id(stored_ids.front()),
                      (is_configured ? config.config_file : config.member_file).string(),
                      format_cluster_id(expected_ids.front()));
  }
  return is_configured || stored_ids.empty() ? expected_ids.front() : stored_ids.front();
}

}  // namespace parareal
