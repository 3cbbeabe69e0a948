#include "cli/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_registry.h"
#include "cli/cluster/port_allocation.h"
#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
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
      nodes.push_back({name, directory / name, node.at("port"), node.at("api_port")});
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
    RETURN_IF_ERROR(write_node_config(index, settings, /*is_founding=*/false));
  }
  return write_api_urls();
}

std::vector<std::string> ClusterDirectory::list_seed_addresses() const {
  std::vector<std::string> seed_addresses;
  for (size_t index = 0; index < std::min(kSeedCount, nodes_.size()); ++index) {
    seed_addresses.push_back(nodes_[index].get_address());
  }
  // The first nodes may have been removed and deleted. They must learn that from a later one, and
  // not found a second cluster.
  for (size_t index = nodes_.size();
       index-- > kSeedCount && seed_addresses.size() < 2 * kSeedCount;) {
    if (fs::exists(nodes_[index].get_data_directory())) {
      seed_addresses.push_back(nodes_[index].get_address());
    }
  }
  return seed_addresses;
}

Result<void> ClusterDirectory::restore_founder_seeds() const {
  const std::string old_line = "\n" + format_toml({{"seed_addresses", std::vector<std::string>()}});
  const fs::path path = nodes_[0].get_config_path();
  Result<std::string> text = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(text);
  const size_t index = text->find(old_line);
  if (index == std::string::npos) return {};
  text->replace(index, old_line.size(),
                "\n" + format_toml({{"seed_addresses", list_seed_addresses()}}));
  return replace_file(path, *text);
}

Result<void> ClusterDirectory::extend_seeds(const LocalNode& node) const {
  Result<std::string> text = read_file(node.get_config_path(), kMaxFileSizeBytes);
  RETURN_IF_ERROR(text);
  std::smatch seeds;  // Up to the end of the last one.
  if (!std::regex_search(*text, seeds, std::regex(R"(\nseed_addresses = \[[^\]#]*")"))) return {};
  std::string additions;
  for (const std::string& address : list_seed_addresses()) {
    if (seeds.str().find(address + '"') == std::string::npos)
      additions += fmt::format(", {:?}", address);
  }
  return replace_file(node.get_config_path(),
                      text->insert(seeds.position() + seeds.length(), additions));
}

Result<void> ClusterDirectory::write_node_config(int node_index, const NodeSettings& settings,
                                                 bool is_founding) const {
  const LocalNode& node = nodes_[node_index];
  std::vector<std::string> seed_addresses = list_seed_addresses();
  // A first seed would wait for the heartbeats of former members.
  if (is_founding) {
    seed_addresses.erase(seed_addresses.begin() + 1,
                         seed_addresses.begin() + std::min(kSeedCount, nodes_.size()));
    if (seed_addresses.size() == 1) seed_addresses.clear();
  }
  nlohmann::json config = {
      {"name", node.name},
      {"failure_domain", node.name},
      {"data_directory", node.get_data_directory().filename()},
      {"listen_address", node.get_address()},
      {"api_listen_address", fmt::format("127.0.0.1:{}", node.api_port)},
      {"seed_addresses", seed_addresses},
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
  // Without another member among its seeds, a node at a new address counts as a copy.
  if (const auto node = std::ranges::find(nodes_, new_port, &LocalNode::port); node != nodes_.end())
    RETURN_IF_ERROR(extend_seeds(*node));
  RETURN_IF_ERROR(write_manifest());
  RETURN_IF_ERROR(write_api_urls());
  return new_port;
}

Result<void> ClusterDirectory::write_api_urls() const {
  std::vector<std::string> api_urls(nodes_.size());
  std::ranges::transform(nodes_, api_urls.begin(), &LocalNode::get_api_url);
  return write_client_config(path_, api_urls);
}

Result<void> ClusterDirectory::write_manifest() const {
  nlohmann::json manifest = {{"version", kManifestVersion}};
  for (const LocalNode& node : nodes_) {
    manifest["nodes"].push_back(
        {{"name", node.name}, {"port", node.port}, {"api_port", node.api_port}});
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
