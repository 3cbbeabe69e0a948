#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster/local_cluster.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "common/limits.h"
#include "daemon/daemon_config.h"

namespace parareal::cli {
namespace {

constexpr int kMaxHeartbeatIntervalMs = 60'000;
constexpr double kMaxCostScale = 1000;

// A removed node may not have exited yet.
bool is_ready(const LocalCluster& cluster, const LocalNode& node) {
  return !node.is_excluded && !cluster.removed_names.contains(node.name) &&
         node.get_process().find_pid() && !node.get_process().is_paused();
}

std::string format_ready_count(const LocalCluster& cluster) {
  const auto ready_count = std::ranges::count_if(
      cluster.nodes, [&](const LocalNode& node) { return is_ready(cluster, node); });
  if (ready_count == std::ssize(cluster.nodes)) return std::to_string(ready_count);
  return fmt::format("{} of {}", ready_count, cluster.nodes.size());
}

nlohmann::json format_cluster(const LocalCluster& cluster) {
  nlohmann::json document{{"client_config", cluster.client_config_path},
                          {"failure_domain", "process"}};
  for (const LocalNode& node : cluster.nodes) {
    const std::optional<pid_t> pid = node.get_process().find_pid();
    document["nodes"].push_back({{"name", node.name},
                                 {"pid", pid ? nlohmann::json(*pid) : nlohmann::json()},
                                 {"ready", is_ready(cluster, node)},
                                 {"address", node.get_address()},
                                 {"api_url", node.get_api_url()},
                                 {"data_directory", node.get_data_directory()},
                                 {"config", node.get_config_path()},
                                 {"log", node.get_process().get_log_path()}});
  }
  return document;
}

struct ClusterUpCommand {
  std::string directory;
  LocalClusterOptions options;

  void add_options(Command& command) {
    NodeSettings& settings = options.node_settings;
    command.add_required("--directory", directory, "Holds the nodes' configuration, data and logs")
        .add_number("--nodes", options.node_count, 1, kMaxNodeCount,
                    "Node processes (default: as before, or 4)")
        .add_number("--solve-slots", settings.solve_slot_count, 0, kMaxSolveSlotCount,
                    "Concurrent solves of each new node (default: 1)")
        .add_option("--cost-scale", settings.cost_scales,
                    "Factors for the artificial cost, comma-separated; the nodes take them in turn")
        .add_number("--heartbeat-interval-ms", settings.heartbeat_interval_ms, 10,
                    kMaxHeartbeatIntervalMs, "Scales the failure detection of each new node")
        .add_option("--model-directory", settings.model_directory,
                    "The models' shared libraries, for each new node", "PARAREAL_MODEL_DIRECTORY");
  }

  Result<ExitCode> execute() {
    for (const double scale : options.node_settings.cost_scales) {
      if (scale >= 0 && scale <= kMaxCostScale) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "--cost-scale={} is invalid; expected a number from 0 to {}", scale,
                        kMaxCostScale);
    }
    options.directory = directory;
    const Result<LocalCluster> cluster = start_local_cluster(options);
    RETURN_IF_ERROR(cluster);
    print_note(
        "note: each process is its own failure domain, so both copies of a result are on this "
        "host");
    const auto page_node = std::ranges::find(cluster->nodes, false, &LocalNode::is_excluded);
    print_result(format_cluster(*cluster),
                 fmt::format("{} nodes are ready; status page: {}\nexport PARAREAL_CONFIG={}",
                             format_ready_count(*cluster), page_node->get_api_url(),
                             cluster->client_config_path.string()));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_cluster_up_command(Command& parent) {
  parent.add_command<ClusterUpCommand>(
      "up", "Start a cluster of local processes, or restart those that are down");
}

}  // namespace parareal::cli
