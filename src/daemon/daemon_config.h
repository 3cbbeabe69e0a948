// The configuration file of parareald; see docs/configuration.md.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/core/node_config.h"
#include "transport/address.h"

namespace parareal {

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
  double cost_scale = 1;
  double disk_share = 1;
  bool allows_job_code = false;
  pb::Isolation isolation = pb::ISOLATION_NAMESPACE;
  LogLevel log_level = LogLevel::kInfo;
};

// `text` is the content of the file at `path`, to whose directory its paths are relative.
Result<DaemonConfig> parse_daemon_config(std::string_view text, const std::filesystem::path& path);
Result<DaemonConfig> read_daemon_config(const std::filesystem::path& path);

// Whether a shell would have replaced a leading ~ or a $VARIABLE in `path`.
bool is_unexpanded_path(const std::string& path);

}  // namespace parareal
