#include "cli/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <regex>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_registry.h"
#include "cli/cluster/port_allocation.h"
#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
#include "storage/data_directory.h"
#include "transport/credentials.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestFileName = "cluster.json";
constexpr int kManifestVersion = 1;
constexpr size_t kMaxFileSizeBytes = size_t{1} << 20;

Result<std::vector<LocalNode>> read_manifest(const fs::path& directory) {
  const fs::path path = directory / kManifestFileName;
  const Result<std::string> text = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(text);
  const Error format_error =
      make_error(ErrorCode::kInvalidArgument, "{} is not a cluster manifest of version {}",
                 path.string(), kManifestVersion);
  try {
    const nlohmann::json manifest = nlohmann::json::parse(*text);
    if (manifest.at("version") != kManifestVersion) return format_error;
    std::vector<LocalNode> nodes;
    for (const nlohmann::json& node : manifest.at("nodes")) {
      const std::string name = node.at("name");
      nodes.push_back({name, directory / name, node.at("port"), node.at("api_port"),
                       node.value("is_excluded", false)});
    }
    return nodes;
  } catch (const nlohmann::json::exception&) {
    return format_error;
  }
}

std::set<int> list_assigned_ports(const ClusterRegistry& registry) {
  std::set<int> ports;
  for (const fs::path& directory : registry.directories) {
    const Result<std::vector<LocalNode>> nodes = read_manifest(directory);
    if (!nodes) continue;
    for (const LocalNode& node : *nodes) ports.insert({node.port, node.api_port});
  }
  return ports;
}

}  // namespace

// A node that was started by hand has no process ID file, but it locks its data directory.
bool LocalNode::is_running() const {
  return get_process().find_pid() || is_data_directory_locked(get_data_directory());
}

bool is_cluster_directory(const fs::path& path) { return fs::exists(path / kManifestFileName); }

Result<ClusterDirectory> ClusterDirectory::open(const fs::path& path) {
  Result<FileDescriptor> lock = open_file(path, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(lock);
  if (flock(lock->get(), LOCK_EX) != 0) return make_errno_error("lock", path);
  ClusterDirectory directory(fs::canonical(path), *std::move(lock));
  if (!is_cluster_directory(path)) return directory;
  Result<std::vector<LocalNode>> nodes = read_manifest(directory.path_);
  RETURN_IF_ERROR(nodes);
  directory.nodes_ = *std::move(nodes);
  return directory;
}

fs::path ClusterDirectory::get_client_config_path() const { return path_ / kClientConfigFileName; }

Result<void> ClusterDirectory::extend(int node_count, const NodeSettings& settings) {
  if (!fs::exists(path_ / kCertificateFileName)) RETURN_IF_ERROR(generate_credentials(path_));
  RETURN_IF_ERROR(allocate_nodes(node_count));
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    if (fs::exists(nodes_[index].get_config_path())) continue;
    fs::create_directories(nodes_[index].directory);
    RETURN_IF_ERROR(write_node_config(index, settings));
  }
  return write_api_urls();
}

std::vector<LocalNode> ClusterDirectory::list_included_nodes() const {
  std::vector<LocalNode> nodes = nodes_;
  std::erase_if(nodes, std::mem_fn(&LocalNode::is_excluded));
  return nodes;
}

Result<void> ClusterDirectory::set_excluded_nodes(const std::set<std::string>& names) {
  for (LocalNode& node : nodes_) node.is_excluded = names.contains(node.name);
  RETURN_IF_ERROR(write_manifest());
  return write_api_urls();
}

std::vector<std::string> ClusterDirectory::list_seed_addresses() const {
  const std::vector<LocalNode> nodes = list_included_nodes();
  std::vector<std::string> seed_addresses;
  for (size_t index = 0; index < std::min(kSeedCount, nodes.size()); ++index) {
    seed_addresses.push_back(nodes[index].get_address());
  }
  // The first nodes may have been removed.
  for (size_t index = nodes.size();
       index-- > kSeedCount && seed_addresses.size() < 2 * kSeedCount;) {
    if (fs::exists(nodes[index].get_data_directory())) {
      seed_addresses.push_back(nodes[index].get_address());
    }
  }
  return seed_addresses;
}

Result<void> ClusterDirectory::write_node_config(int node_index,
                                                 const NodeSettings& settings) const {
  const LocalNode& node = nodes_[node_index];
  nlohmann::json config = {
      {"name", node.name},
      {"failure_domain", node.name},
      {"data_directory", node.get_data_directory().filename()},
      {"listen_address", node.get_address()},
      {"api_listen_address", fmt::format("127.0.0.1:{}", node.api_port)},
      {"seed_addresses", list_seed_addresses()},
      {"solve_slots", settings.solve_slot_count.value_or(1)},
      {"disk_share", 1.0 / static_cast<double>(nodes_.size())},
      {"certificate_file", fs::path("..") / kCertificateFileName},
      {"key_file", fs::path("..") / kKeyFileName},
      {"token_file", fs::path("..") / kTokenFileName},
  };
  if (!settings.cost_scales.empty()) {
    config["cost_scale"] = settings.cost_scales[node_index % settings.cost_scales.size()];
  }
  if (settings.heartbeat_interval_ms) {
    config["heartbeat_interval_ms"] = *settings.heartbeat_interval_ms;
  }
  if (!settings.model_directory.empty()) {
    config["model_directory"] = fs::absolute(settings.model_directory);
  }
  return replace_file(node.get_config_path(), format_toml(config));
}

Result<int> ClusterDirectory::replace_port(int port) {
  const ClusterRegistry registry = register_cluster(path_);
  const Result<std::vector<int>> ports = find_free_ports(1, list_assigned_ports(registry));
  RETURN_IF_ERROR(ports);
  const int new_port = ports->front();
  // Replacing the text keeps an operator's edits and comments.
  const std::regex old_address(fmt::format(R"(127\.0\.0\.1:{}\b)", port));
  for (LocalNode& node : nodes_) {
    if (node.port == port) node.port = new_port;
    if (node.api_port == port) node.api_port = new_port;
    const Result<std::string> text = read_file(node.get_config_path(), kMaxFileSizeBytes);
    RETURN_IF_ERROR(text);
    const std::string new_text =
        std::regex_replace(*text, old_address, fmt::format("127.0.0.1:{}", new_port));
    if (new_text != *text) RETURN_IF_ERROR(replace_file(node.get_config_path(), new_text));
  }
  RETURN_IF_ERROR(write_manifest());
  RETURN_IF_ERROR(write_api_urls());
  return new_port;
}

Result<void> ClusterDirectory::write_api_urls() const {
  std::vector<std::string> api_urls;
  for (const LocalNode& node : list_included_nodes()) api_urls.push_back(node.get_api_url());
  return write_client_config(path_, api_urls);
}

Result<void> ClusterDirectory::write_manifest() const {
  nlohmann::json manifest = {{"version", kManifestVersion}};
  for (const LocalNode& node : nodes_) {
    manifest["nodes"].push_back(
        {{"name", node.name}, {"port", node.port}, {"api_port", node.api_port}});
    if (node.is_excluded) manifest["nodes"].back()["is_excluded"] = true;
  }
  return replace_file(path_ / kManifestFileName, manifest.dump(1) + "\n");
}

Result<void> ClusterDirectory::allocate_nodes(int node_count) {
  const ClusterRegistry registry = register_cluster(path_);
  const int added_count = node_count - static_cast<int>(nodes_.size());
  if (added_count <= 0) return {};
  const Result<std::vector<int>> ports =
      find_free_ports(2 * added_count, list_assigned_ports(registry));
  RETURN_IF_ERROR(ports);
  for (size_t index = 0; index < ports->size(); index += 2) {
    const std::string name = fmt::format("node-{}", nodes_.size());
    nodes_.push_back({name, path_ / name, (*ports)[index], (*ports)[index + 1]});
  }
  return write_manifest();
}

}  // namespace parareal::cli
