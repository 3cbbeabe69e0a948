// Starts and stops a cluster of node processes on this host.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "cli/cluster/cluster_directory.h"

namespace parareal::cli {

inline constexpr int kDefaultNodeCount = 4;

struct LocalClusterOptions {
  std::filesystem::path directory;
  std::optional<int> node_count;  // Default: as many as the directory has, or kDefaultNodeCount.
  NodeSettings node_settings;
  ProcessLifetime lifetime = ProcessLifetime::kDetached;
};

struct LocalCluster {
  std::filesystem::path client_config_path;
  std::vector<LocalNode> nodes;
  std::set<std::string> removed_names;
};

// Creates the cluster if necessary and starts the nodes that are down. Returns when every node is
// ready and sees all the others alive; paused and removed nodes are left out.
Result<LocalCluster> start_local_cluster(const LocalClusterOptions& options);

// Returns how many nodes were running, once all have ended. Their data stays.
Result<int> stop_local_cluster(const std::filesystem::path& directory);

// A local cluster in a temporary directory. The destructor stops it and, unless it has unwritten
// results, deletes it.
class TemporaryCluster {
 public:
  TemporaryCluster() = default;
  TemporaryCluster(const TemporaryCluster&) = delete;
  ~TemporaryCluster();

  // Returns the path of the client configuration.
  Result<std::filesystem::path> start(int node_count, int solve_slot_count);
  bool is_started() const { return !directory_.empty(); }
  void set_has_unwritten_results(bool value) { has_unwritten_results_ = value; }

 private:
  std::filesystem::path directory_;
  bool has_unwritten_results_ = false;
};

}  // namespace parareal::cli
