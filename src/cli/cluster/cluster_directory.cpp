#include "cli/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "cli/client/client_config.h"
#include "cli/cluster/port_allocation.h"
#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
#include "transport/credentials.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestFileName = "cluster.json";
constexpr int kManifestVersion = 1;
constexpr size_t kMaxManifestSizeBytes = size_t{1} << 20;

}  // namespace

Result<ClusterDirectory> ClusterDirectory::open(const fs::path& path) {
  Result<FileDescriptor> lock = open_file(path, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(lock);
  if (flock(lock->get(), LOCK_EX) != 0) return make_errno_error("lock", path);
  ClusterDirectory directory(fs::canonical(path), *std::move(lock));
  if (fs::exists(path / kManifestFileName)) RETURN_IF_ERROR(directory.read_manifest());
  return directory;
}

fs::path ClusterDirectory::get_client_config_path() const { return path_ / kClientConfigFileName; }

Result<void> ClusterDirectory::extend(int node_count, const NodeSettings& settings) {
  if (!fs::exists(path_ / kCertificateFileName)) RETURN_IF_ERROR(generate_credentials(path_));
  if (node_count > std::ssize(nodes_)) {
    RETURN_IF_ERROR(allocate_nodes(node_count));
    RETURN_IF_ERROR(write_manifest());
  }
  std::vector<std::string> api_urls;
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    api_urls.push_back(nodes_[index].get_api_url());
    if (fs::exists(nodes_[index].get_config_path())) continue;
    fs::create_directories(nodes_[index].directory);
    RETURN_IF_ERROR(write_node_config(index, settings, /*is_founding=*/false));
  }
  return write_client_config(path_, api_urls);
}

Result<void> ClusterDirectory::write_node_config(int node_index, const NodeSettings& settings,
                                                 bool is_founding) const {
  const LocalNode& node = nodes_[node_index];
  std::vector<std::string> seed_addresses;
  for (size_t index = 0; index < std::min(is_founding ? 1 : kSeedCount, nodes_.size()); ++index) {
    seed_addresses.push_back(nodes_[index].get_address());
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

Result<void> ClusterDirectory::read_manifest() {
  const fs::path path = path_ / kManifestFileName;
  const Result<std::string> text = read_file(path, kMaxManifestSizeBytes);
  RETURN_IF_ERROR(text);
  const nlohmann::json manifest = nlohmann::json::parse(*text, nullptr, false);
  if (!manifest.is_object() || manifest.value("version", 0) != kManifestVersion) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a cluster manifest of version {}",
                      path.string(), kManifestVersion);
  }
  for (const nlohmann::json& node : manifest.at("nodes")) {
    const std::string name = node.at("name");
    nodes_.push_back({name, path_ / name, node.at("port"), node.at("api_port")});
  }
  return {};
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
  std::set<int> used_ports;
  for (const LocalNode& node : nodes_) used_ports.insert({node.port, node.api_port});
  const int added_count = node_count - static_cast<int>(nodes_.size());
  const Result<std::vector<int>> ports = find_free_ports(2 * added_count, used_ports);
  RETURN_IF_ERROR(ports);
  for (size_t index = 0; index < ports->size(); index += 2) {
    const std::string name = fmt::format("node-{}", nodes_.size());
    nodes_.push_back({name, path_ / name, (*ports)[index], (*ports)[index + 1]});
  }
  return {};
}

}  // namespace parareal::cli
