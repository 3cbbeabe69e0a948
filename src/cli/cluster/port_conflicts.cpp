#include "cli/cluster/port_conflicts.h"

#include <fcntl.h>
#include <sys/file.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cli/cluster/port_allocation.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/stopwatch.h"
#include "cli/support/toml_file.h"

namespace parareal::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
// A process that was just killed may still hold its ports.
constexpr double kReleaseTimeoutS = 3;

// A node that was started by hand has no process ID file, but it locks its data directory.
bool is_running(const LocalNode& node) {
  if (node.get_process().find_pid()) return true;
  const Result<FileDescriptor> lock = open_file(node.get_data_directory() / "lock", O_RDONLY);
  return lock && flock(lock->get(), LOCK_SH | LOCK_NB) != 0;
}

// False if an operator has changed the address.
bool is_port_configured(const LocalNode& node, const char* key, int port) {
  const Result<nlohmann::json> config = read_toml_file(node.get_config_path());
  return config && config->value(key, nlohmann::json()) == fmt::format("127.0.0.1:{}", port);
}

// Returns the node names by port.
std::map<int, std::string> find_occupied_ports(const std::vector<LocalNode>& nodes) {
  std::map<int, std::string> node_names;
  for (const LocalNode& node : nodes) {
    if (is_running(node)) continue;
    for (const auto& [key, port] :
         {std::pair("listen_address", node.port), std::pair("api_listen_address", node.api_port)}) {
      if (is_port_in_use(port) && is_port_configured(node, key, port)) node_names[port] = node.name;
    }
  }
  return node_names;
}

}  // namespace

Result<int> replace_occupied_ports(ClusterDirectory& directory) {
  std::map<int, std::string> node_names = find_occupied_ports(directory.get_nodes());
  for (const Stopwatch stopwatch;
       !node_names.empty() && stopwatch.get_elapsed_s() < kReleaseTimeoutS;) {
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
    node_names = find_occupied_ports(directory.get_nodes());
  }
  for (const auto& [port, node_name] : node_names) {
    const Result<int> new_port = directory.replace_port(port);
    RETURN_IF_ERROR(new_port);
    print_note(fmt::format("another program listens on port {}, so {} now uses port {}", port,
                           node_name, *new_port));
  }
  return static_cast<int>(node_names.size());
}

}  // namespace parareal::cli
