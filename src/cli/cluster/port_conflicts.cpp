#include "cli/cluster/port_conflicts.h"

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/client/client_config.h"
#include "cli/cluster/port_allocation.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/stopwatch.h"
#include "cli/support/toml_file.h"
#include "job/cluster_id_key.h"
#include "transport/credentials.h"

namespace parareal::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
// A process that was just killed may still hold its ports.
constexpr double kReleaseTimeoutS = 3;

// False if an operator has changed the address.
bool is_port_configured(const LocalNode& node, const char* key, int port) {
  const Result<nlohmann::json> config = read_toml_file(node.get_config_path());
  return config && config->value(key, nlohmann::json()) == fmt::format("127.0.0.1:{}", port);
}

// Returns the node names by port.
std::map<int, std::string> find_occupied_ports(const std::vector<LocalNode>& nodes) {
  std::map<int, std::string> node_names;
  for (const LocalNode& node : nodes) {
    if (node.is_running()) continue;
    for (const auto& [key, port] :
         {std::pair("listen_address", node.port), std::pair("api_listen_address", node.api_port)}) {
      if (is_port_in_use(port) && is_port_configured(node, key, port)) node_names[port] = node.name;
    }
  }
  return node_names;
}

// Returns the cluster directories that the process may be a node of. Its standard error,
// DIRECTORY/NAME/node.log, follows a rename of the directory, and its arguments survive a log
// rotation.
std::vector<std::filesystem::path> find_cluster_paths(const std::filesystem::path& process_path) {
  std::vector<std::filesystem::path> paths;
  std::error_code ignored_error;
  const auto log_path = std::filesystem::read_symlink(process_path / "fd/2", ignored_error);
  if (log_path.filename().string().starts_with("node.log")) paths.push_back(log_path);
  std::ifstream arguments(process_path / "cmdline");
  for (std::string argument, option; std::getline(arguments, argument, '\0'); option = argument) {
    if (option == "--config" && argument.starts_with('/') && argument.ends_with("/node.toml")) {
      paths.push_back(std::filesystem::weakly_canonical(argument, ignored_error));
    }
  }
  for (std::filesystem::path& path : paths) path = path.parent_path().parent_path();
  return paths;
}

// A copy has the original's ID, and its roster has the original's ports, so the two would
// merge.
Result<void> refuse_running_copy(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  constexpr size_t kMaxCertificateSizeBytes = size_t{1} << 20;
  const auto certificate = read_file(path / kCertificateFileName, kMaxCertificateSizeBytes);
  RETURN_IF_ERROR(certificate);
  const Result<ClusterId> cluster_id = read_configured_cluster_id(path / kClientConfigFileName);
  RETURN_IF_ERROR(cluster_id);
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    for (const fs::path& other_path : find_cluster_paths(process.path())) {
      if (other_path == path) continue;
      const auto other = read_file(other_path / kCertificateFileName, kMaxCertificateSizeBytes);
      if (!other || *other != *certificate) continue;
      const auto other_id = read_configured_cluster_id(other_path / kClientConfigFileName);
      // A directory of format 4 has no ID yet.
      if (other_id && *other_id != 0 && *cluster_id != 0 && *other_id != *cluster_id) continue;
      return make_error(ErrorCode::kConflict,
                        "{0} and {1} are copies of one cluster, which would merge; first run "
                        "`parareal cluster recover --directory {0}`",
                        path.string(), other_path.string());
    }
  }
  return {};
}

}  // namespace

Result<void> refuse_running_original(const ClusterDirectory& directory) {
  if (find_occupied_ports(directory.get_nodes()).empty()) return {};
  return refuse_running_copy(directory.get_client_config_path().parent_path());
}

Result<int> replace_occupied_ports(ClusterDirectory& directory) {
  std::map<int, std::string> node_names = find_occupied_ports(directory.get_nodes());
  for (const Stopwatch stopwatch;
       !node_names.empty() && stopwatch.get_elapsed_s() < kReleaseTimeoutS;) {
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
    node_names = find_occupied_ports(directory.get_nodes());
  }
  RETURN_IF_ERROR(refuse_running_original(directory));
  for (const auto& [port, node_name] : node_names) {
    const Result<int> new_port = directory.replace_port(port);
    RETURN_IF_ERROR(new_port);
    print_note(fmt::format("another program listens on port {}, so {} now uses port {}", port,
                           node_name, *new_port));
  }
  return static_cast<int>(node_names.size());
}

}  // namespace parareal::cli
