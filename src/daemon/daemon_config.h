// The configuration file of parareald; see docs/configuration.md.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "common/result.h"
#include "delivery/store_config.h"
#include "protocol/core/node_config.h"
#include "transport/address.h"

namespace parareal {

inline constexpr uint16_t kDefaultPort = 7400;
inline constexpr int kMaxSolveSlotCount = 1024;

struct DaemonConfig {
  NodeConfig node;  // Without `models` and `random_seed`. `cluster_id` is 0 if the key is absent.
  Address listen_address;
  Address api_listen_address;
  std::filesystem::path config_file;
  std::filesystem::path data_directory;
  std::filesystem::path model_directory;
  std::filesystem::path bundle_cache_directory;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path token_file;
  std::filesystem::path member_file;
  std::filesystem::path mount_file;
  StoreConfigs stores;
  double cost_scale = 1;
  double disk_share = 1;
  double idle_timeout_s = 0;  // 0 for none.
  bool allows_job_code = false;
  // Saves the encryption and compression of halos between the nodes of one host. Off by default,
  // because it trusts the user ID instead of the cluster's key; see journal/native-gangs.md.
  bool has_shared_memory_links = false;
  pb::Isolation isolation = pb::ISOLATION_NAMESPACE;
  LogLevel log_level = LogLevel::kInfo;
};

// The paths in `keys` are relative to `directory`. Call set_config_file next.
Result<DaemonConfig> make_daemon_config(const nlohmann::json& keys,
                                        const std::filesystem::path& directory);
// Also sets the paths of the files that the node writes beside it.
void set_config_file(DaemonConfig& config, const std::filesystem::path& path);
// `text` is the content of the file at `path`, to whose directory its paths are relative.
Result<DaemonConfig> parse_daemon_config(std::string_view text, const std::filesystem::path& path);
Result<DaemonConfig> read_daemon_config(const std::filesystem::path& path);

// The lock on the data directory makes its path unique on a host. Containers differ in their names.
std::string get_node_key(const std::string& name, const std::filesystem::path& data_directory);
// Whether a listener on `address` uses all interfaces.
bool is_wildcard(const Address& address);
// Whether a shell would have replaced a leading ~ or a $VARIABLE in `path`.
bool is_unexpanded_path(const std::string& path);

}  // namespace parareal
