#include <algorithm>

#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/progress_bars.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 1s;

Result<void> wait_until_safe_to_stop(ClusterClient& client, const std::string& name,
                                     double timeout_s) {
  // A roster that has just changed needs more votes until it has settled.
  constexpr double kSettlingTimeoutS = 10;
  ProgressBars progress;
  int64_t highest_count = 0;
  int64_t previous_count = 0;
  Stopwatch time_since_progress;
  for (;;) {
    const Result<nlohmann::json> status =
        client.call("GET", fmt::format("/v1/nodes/{}/drain", escape_url_component(name)));
    RETURN_IF_ERROR(status);
    const int64_t count = status->at("reference_count");
    highest_count = std::max(highest_count, count);
    progress.update("copies moved", highest_count - count, highest_count);
    if (status->at("safe_to_stop") == true) return {};
    if (std::exchange(previous_count, count) != count) time_since_progress = {};
    const nlohmann::json& obstacle = status->at("obstacle");
    const bool needs_operator =
        obstacle.at("code") == "majority_needed" || obstacle.at("code") == "not_draining";
    const double elapsed_s = time_since_progress.get_elapsed_s();
    if (elapsed_s > timeout_s || (needs_operator && elapsed_s > kSettlingTimeoutS)) {
      return make_error(ErrorCode::kResourceExhausted,
                        "{} is not safe to stop after {:.0f} s without progress: {}", name,
                        elapsed_s, obstacle.at("message").get<std::string>());
    }
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
  }
}

// Returns those of `names` that do not answer this client. Another node's view cannot tell a lost
// node from one behind a partition.
Result<std::vector<std::string>> find_unreachable_nodes(ClusterClient& client,
                                                        std::vector<std::string> names) {
  constexpr int kProbeThreadCount = 64;
  const Result<nlohmann::json> cluster = client.call("GET", "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  const auto clear_if_reachable = [&](int index) -> Result<void> {
    for (const nlohmann::json& node : cluster->at("nodes")) {
      if (node.at("name") != names[index]) continue;
      const auto view = client.call_node(node.at("api_url"), "GET", "/v1/cluster");
      if (view && view->contains("answering_node") && view->at("answering_node") == names[index]) {
        names[index].clear();
      }
      break;
    }
    return {};
  };
  const int name_count = static_cast<int>(names.size());
  RETURN_IF_ERROR(
      run_in_parallel(name_count, std::min(name_count, kProbeThreadCount), clear_if_reachable));
  std::erase(names, "");
  return names;
}

struct NodeModeCommand {
  Connection connection;
  std::string node_name;

  void add_options(Command& command) {
    command.add_required("NODE", node_name, "Node name, as `cluster status` shows it");
    connection.add_cluster_options(command);
  }

  Result<nlohmann::json> set_mode(const std::string& mode, nlohmann::json body = {}) {
    body["mode"] = mode;
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    return (*client)->call("PUT", fmt::format("/v1/nodes/{}/mode", escape_url_component(node_name)),
                           body);
  }

  Result<ExitCode> set_and_print_mode(const std::string& mode) {
    const Result<nlohmann::json> response = set_mode(mode);
    RETURN_IF_ERROR(response);
    print_result(*response, fmt::format("{} is {}", node_name, mode));
    return ExitCode::kSuccess;
  }
};

struct DrainCommand : NodeModeCommand {
  bool returns_at_once = false;
  int stall_timeout_s = 300;

  void add_options(Command& command) {
    NodeModeCommand::add_options(command);
    command.add_flag("--no-wait", returns_at_once, "Return before the node is empty")
        .add_number("--stall-timeout", stall_timeout_s, 1, 1'000'000,
                    "Seconds without progress after which to fail (default: 300)");
  }

  Result<ExitCode> execute() {
    if (returns_at_once) return set_and_print_mode("draining");
    Result<nlohmann::json> response = set_mode("draining");
    RETURN_IF_ERROR(response);
    RETURN_IF_ERROR(wait_until_safe_to_stop(**connection.get_client(), node_name, stall_timeout_s));
    (*response)["drained"] = true;
    print_result(*response, node_name + " is drained and safe to stop");
    return ExitCode::kSuccess;
  }
};

struct ResumeCommand : NodeModeCommand {
  Result<ExitCode> execute() { return set_and_print_mode("active"); }
};

struct RemoveCommand : NodeModeCommand {
  std::vector<std::string> node_names;

  void add_options(Command& command) {
    command.add_required("NODE", node_names, "Node names, as `cluster status` shows them");
    connection.add_cluster_options(command);
  }

  // The nodes of one change need not confirm it. Lost nodes are therefore removed together, and
  // running ones one at a time, which the minority of a partition cannot do.
  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const auto lost_names = find_unreachable_nodes(**client, node_names);
    RETURN_IF_ERROR(lost_names);
    if (!lost_names->empty()) {
      node_name = lost_names->front();
      RETURN_IF_ERROR(set_mode("removed", {{"additional_node_names", *lost_names}}));
    }
    for (const std::string& name : *lost_names) {
      print_result({{"name", name}, {"mode", "removed"}}, name + " is removed");
      std::erase(node_names, name);
    }
    for (const std::string& name : node_names) {
      node_name = name;
      RETURN_IF_ERROR(set_and_print_mode("removed"));
    }
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_node_mode_commands(Command& parent) {
  parent.add_command<DrainCommand>("drain", "Move a node's work and data to the others");
  parent.add_command<ResumeCommand>("resume", "Return a drained node to service");
  parent.add_command<RemoveCommand>("remove", "Retire nodes and their disks permanently");
}

}  // namespace parareal::cli
