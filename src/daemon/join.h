// `parareald --join`: a compute node without a configuration file; see docs/compute-nodes.md.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <vector>

#include "daemon/cache_directory.h"
#include "daemon/daemon_config.h"

namespace parareal {

struct JoinOptions {
  std::vector<std::string> member_addresses;  // Each is HOST or HOST:PORT.
  std::string credentials_directory;
  std::string cache_parent_directory;
  double timeout_s = 60;
  nlohmann::json keys = nlohmann::json::object();  // Of the configuration. They take precedence.
};

// What the node needs until it exits.
struct JoinResources {
  CacheDirectory cache_directory;
  // Bound sockets that do not listen. They keep other processes from getting the node's ports.
  std::vector<FileDescriptor> port_reservations;
};

// What a member tells a node that joins through it.
std::string format_join_settings(const DaemonConfig& config);

// Blocks until a member has sent its settings, or for `options.timeout_s`.
Result<DaemonConfig> make_join_config(const JoinOptions& options, JoinResources& resources);

}  // namespace parareal
