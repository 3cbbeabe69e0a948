#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/progress_bars.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

// A run that is submitted just before the new mode has spread can still choose the node.
constexpr int kConfirmationCount = 3;
constexpr auto kPollInterval = 1s;

// Returns nothing while a run cannot be asked.
Result<std::optional<int64_t>> count_references(ClusterClient& client, const std::string& name) {
  const Result<nlohmann::json> list =
      client.call("GET", "/v1/runs?node=" + escape_url_component(name));
  RETURN_IF_ERROR(list);
  std::optional<int64_t> reference_count = 0;
  for (const nlohmann::json& run : list->at("runs")) {
    if (run.at("state") == "unavailable") return std::optional<int64_t>();
    *reference_count += run.value("node_reference_count", 0);
  }
  return reference_count;
}

Result<void> wait_until_unreferenced(ClusterClient& client, const std::string& name,
                                     double timeout_s) {
  ProgressBars progress;
  int64_t highest_count = 0;
  Stopwatch time_since_progress;
  std::optional<int64_t> previous_count;
  for (int confirmation_count = 0;;) {
    const Result<std::optional<int64_t>> count = count_references(client, name);
    RETURN_IF_ERROR(count);
    confirmation_count = *count == 0 ? confirmation_count + 1 : 0;
    if (*count) {
      highest_count = std::max(highest_count, **count);
      progress.update("copies moved", highest_count - **count, highest_count);
      if (std::exchange(previous_count, *count) != *count) time_since_progress = {};
    }
    if (confirmation_count == kConfirmationCount) return {};
    if (*count != 0 && time_since_progress.get_elapsed_s() > timeout_s) {
      return make_error(ErrorCode::kResourceExhausted,
                        "{} is still draining, and no copy has moved for --stall-timeout={} s; the "
                        "other nodes may lack disk space or two failure domains",
                        name, timeout_s);
    }
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
  }
}

struct NodeModeCommand {
  Connection connection;
  std::string node_name;

  void add_options(Command& command) {
    command.add_required("NODE", node_name, "Node name, as `cluster status` shows it");
    connection.add_cluster_options(command);
  }

  Result<nlohmann::json> set_mode(const std::string& mode) {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    return (*client)->call("PUT", fmt::format("/v1/nodes/{}/mode", escape_url_component(node_name)),
                           {{"mode", mode}});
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
    RETURN_IF_ERROR(wait_until_unreferenced(**connection.get_client(), node_name, stall_timeout_s));
    (*response)["drained"] = true;
    print_result(*response, node_name + " is drained: no run refers to it");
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

  Result<ExitCode> execute() {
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
