// The files of a local cluster:
//   cluster.json                    the format version, and each node's name and ports
//   client.toml, token, cluster.*   the client configuration and the credentials
//   node-I/node.toml                written once, so that an operator may edit it
//   node-I/node.pid, node.log, data/
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/cluster/node_process.h"
#include "common/file.h"
#include "common/result.h"

namespace parareal::cli {

// How many of the first nodes are seeds, in a local cluster and in one of `cluster init`.
inline constexpr size_t kSeedCount = 5;

// Whether `cluster up` has created a cluster in `path`.
bool is_cluster_directory(const std::filesystem::path& path);

struct LocalNode {
  std::string name;
  std::filesystem::path directory;
  int port = 0;
  int api_port = 0;
  bool is_excluded = false;  // By `cluster recover --without`.

  std::string get_address() const { return fmt::format("127.0.0.1:{}", port); }
  std::string get_api_url() const { return fmt::format("http://127.0.0.1:{}", api_port); }
  std::filesystem::path get_config_path() const { return directory / "node.toml"; }
  std::filesystem::path get_data_directory() const { return directory / "data"; }
  NodeProcess get_process() const { return NodeProcess(get_config_path()); }
  bool is_running() const;
};

// Applied to the nodes that are created.
struct NodeSettings {
  std::vector<double> cost_scales;  // Node I gets element I modulo the size.
  std::optional<int> solve_slot_count;
  std::optional<int> heartbeat_interval_ms;
  std::string model_directory;
};

// Holds a lock, so that commands on one directory run one at a time.
class ClusterDirectory {
 public:
  // The directory must exist. If it is not a cluster yet, it has no nodes.
  static Result<ClusterDirectory> open(const std::filesystem::path& path);

  const std::vector<LocalNode>& get_nodes() const { return nodes_; }
  std::vector<LocalNode> list_included_nodes() const;
  std::filesystem::path get_client_config_path() const;

  // Adds nodes until there are `node_count`, and writes every missing file.
  Result<void> extend(int node_count, const NodeSettings& settings);

  // Gives the node that has `port` a free one instead, in every file of the cluster.
  Result<int> replace_port(int port);

  // Replaces the set of nodes that are neither started nor listed in the client configuration.
  Result<void> set_excluded_nodes(const std::set<std::string>& names);

 private:
  ClusterDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::vector<std::string> list_seed_addresses() const;
  Result<void> write_manifest() const;
  Result<void> write_node_config(int node_index, const NodeSettings& settings) const;
  Result<void> write_api_urls() const;
  Result<void> allocate_nodes(int node_count);

  std::filesystem::path path_;
  FileDescriptor lock_;
  std::vector<LocalNode> nodes_;
};

}  // namespace parareal::cli
