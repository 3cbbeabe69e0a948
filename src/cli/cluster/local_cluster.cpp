#include "cli/cluster/local_cluster.h"

#include <csignal>
#include <thread>

#include "cli/cluster/bundle_settings.h"
#include "cli/cluster/cluster_creation.h"
#include "cli/cluster/node_startup.h"
#include "cli/cluster/port_conflicts.h"
#include "cli/support/console.h"
#include "cli/support/stopwatch.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kPollInterval = 25ms;
constexpr double kTerminationTimeoutS = 10;
constexpr int kMaxStartAttemptCount = 3;

// Returns the names of the removed nodes.
Result<std::set<std::string>> start_nodes(ClusterDirectory& directory, ProcessLifetime lifetime) {
  RETURN_IF_ERROR(replace_occupied_ports(directory));
  RETURN_IF_ERROR(add_bundle_settings(directory.list_included_nodes()));
  for (int attempt_count = 1;; ++attempt_count) {
    Result<ClientConfig> config = read_client_config(directory.get_client_config_path());
    RETURN_IF_ERROR(config);
    auto started =
        start_nodes_until_ready(directory.list_included_nodes(), *std::move(config), lifetime);
    if (started || attempt_count == kMaxStartAttemptCount) return started;
    // Another program may have bound a port before the node did.
    const Result<int> replaced_count = replace_occupied_ports(directory);
    if (!replaced_count || *replaced_count == 0) return started;
  }
}

bool wait_for_exit(std::vector<NodeProcess>& processes) {
  for (const Stopwatch stopwatch; stopwatch.get_elapsed_s() < kTerminationTimeoutS;) {
    std::erase_if(processes, [](const NodeProcess& process) { return !process.find_pid(); });
    if (processes.empty()) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

Result<int> stop_nodes(const std::vector<LocalNode>& nodes) {
  std::vector<NodeProcess> processes;
  for (const LocalNode& node : nodes) {
    if (node.get_process().find_pid()) processes.push_back(node.get_process());
  }
  const int running_count = static_cast<int>(processes.size());
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const NodeProcess& process : processes) {
      process.send_signal(signal_number);
      process.send_signal(SIGCONT);
    }
    if (wait_for_exit(processes)) return running_count;
  }
  return make_error(ErrorCode::kIo, "{} nodes are still running after SIGKILL", processes.size());
}

}  // namespace

Result<LocalCluster> start_local_cluster(const LocalClusterOptions& options) {
  fs::create_directories(options.directory);
  Result<ClusterDirectory> directory = ClusterDirectory::open(options.directory);
  RETURN_IF_ERROR(directory);
  const int existing_count = static_cast<int>(directory->get_nodes().size());
  const bool is_new = existing_count == 0;
  const int node_count = options.node_count.value_or(is_new ? kDefaultNodeCount : existing_count);
  if (node_count < existing_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nodes={} is less than the {} nodes in {}; `parareal cluster remove` "
                      "retires a node",
                      node_count, existing_count, options.directory.string());
  }
  if (node_count > existing_count) RETURN_IF_ERROR(refuse_running_original(*directory));
  RETURN_IF_ERROR(directory->extend(node_count, options.node_settings));

  RETURN_IF_ERROR(assign_local_cluster_id(*directory));
  const Result<std::set<std::string>> started = start_nodes(*directory, options.lifetime);
  if (!started && is_new) RETURN_IF_ERROR(stop_nodes(directory->get_nodes()));
  RETURN_IF_ERROR(started);
  return LocalCluster{directory->get_client_config_path(), directory->get_nodes(), *started};
}

Result<int> stop_local_cluster(const fs::path& directory) {
  const Result<ClusterDirectory> cluster = ClusterDirectory::open(directory);
  RETURN_IF_ERROR(cluster);
  if (cluster->get_nodes().empty()) {
    return make_error(ErrorCode::kNotFound, "--directory={} holds no local cluster",
                      directory.string());
  }
  return stop_nodes(cluster->get_nodes());
}

TemporaryCluster::~TemporaryCluster() {
  if (directory_.empty()) return;
  if (const Result<int> stopped = stop_local_cluster(directory_); !stopped) {
    print_error(stopped.error());
  }
  if (has_unwritten_results_) {
    print_note(
        fmt::format("note: the results that were not written stay in {0} until you delete it:\n"
                    "  parareal cluster up --directory {0}\n"
                    "  parareal fetch --config {0}/{1} RUN --output FILE.nc\n"
                    "For a command model, give a directory as --output. For a run that is not "
                    "complete, add --partial.",
                    directory_.string(), kClientConfigFileName));
    return;
  }
  std::error_code ignored_error;
  fs::remove_all(directory_, ignored_error);
}

Result<fs::path> TemporaryCluster::start(int node_count, int solve_slot_count) {
  std::string path = fs::temp_directory_path() / "parareal-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return make_errno_error("create", path);
  directory_ = path;
  NodeSettings settings;
  settings.solve_slot_count = solve_slot_count;
  const Result<LocalCluster> cluster =
      start_local_cluster({directory_, node_count, settings, ProcessLifetime::kUntilParentExits});
  RETURN_IF_ERROR(cluster);
  return cluster->client_config_path;
}

}  // namespace parareal::cli
