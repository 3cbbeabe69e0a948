#include <algorithm>
#include <map>
#include <set>

#include "cli/client/connection.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/progress_bars.h"
#include "protocol/client/mode_outcome.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 1s;

Result<nlohmann::json> get_drain_status(ClusterClient& client, const std::string& name) {
  return client.call("GET", fmt::format("/v1/nodes/{}/drain", escape_url_component(name)));
}

Result<void> wait_until_safe_to_stop(ClusterClient& client, const std::string& name,
                                     double timeout_s) {
  // A roster that has just changed needs more votes until it has settled.
  constexpr double kSettlingTimeoutS = 10;
  ProgressBars progress;
  int64_t highest_count = 0;
  int64_t previous_count = 0;
  Stopwatch time_since_progress;
  for (;;) {
    const Result<nlohmann::json> status = get_drain_status(client, name);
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

// A removed node counts among the holders of a record until the others have replaced it.
Result<void> wait_until_replaced(ClusterClient& client, const std::string& removed_name,
                                 const std::string& next_name) {
  constexpr double kStallTimeoutS = 60;
  int64_t previous_count = 0;
  for (Stopwatch time_since_progress;;) {
    const Result<nlohmann::json> status = get_drain_status(client, removed_name);
    RETURN_IF_ERROR(status);
    const int64_t count = status->at("reference_count");
    if (count == 0) return {};
    if (std::exchange(previous_count, count) != count) time_since_progress = {};
    if (time_since_progress.get_elapsed_s() > kStallTimeoutS) {
      return make_error(ErrorCode::kResourceExhausted,
                        "{} was not removed: {} copies or records of the removed {} were not "
                        "replaced in {} s. Add disk space, or nodes in a second failure domain, "
                        "and repeat the command",
                        next_name, count, removed_name, kStallTimeoutS);
    }
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
  }
}

std::string format_mode_path(const std::string& name) {
  return fmt::format("/v1/nodes/{}/mode", escape_url_component(name));
}

std::set<std::string> get_member_names(const nlohmann::json& view) {
  std::set<std::string> names;
  for (const nlohmann::json& node : view.at("nodes"))
    names.insert(node.at("name").get<std::string>());
  return names;
}

// What the nodes tell this client directly. One node's view cannot distinguish a lost node from a
// partitioned one, and may lack the nodes that joined during a partition.
class ClusterProbe {
 public:
  // Asks the configured nodes, and then those of `names`.
  Result<void> probe_nodes(ClusterClient& client, const std::vector<std::string>& names) {
    const Result<nlohmann::json> view = client.call("GET", "/v1/cluster");
    RETURN_IF_ERROR(view);
    add_view(*view);
    RETURN_IF_ERROR(probe_urls(client, client.get_node_urls()));
    std::vector<std::string> urls;
    for (const std::string& name : names) {
      for (const std::string& url : urls_by_name_[name]) {
        if (std::ranges::count(client.get_node_urls(), url) == 0) urls.push_back(url);
      }
    }
    return probe_urls(client, urls);
  }

  bool is_running(const std::string& name) const {
    return std::ranges::any_of(names_by_url_, [&](const auto& entry) {
      return entry.second.empty() ? std::ranges::count(urls_by_name_.at(name), entry.first) > 0
                                  : entry.second == name;
    });
  }

  // Fails with kUnavailable unless the node whose view this is may remove the node `name`.
  Result<void> check_view(const nlohmann::json& view, const std::string& name) const {
    const std::string answering_name = view.value("answering_node", "");
    const std::set<std::string> names = get_member_names(view);
    for (const std::set<std::string>& roster : rosters_) {
      if (roster.size() == names.size() || !std::ranges::includes(roster, names)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "node {} has an outdated roster of {} nodes; expected {}", answering_name,
                        names.size(), roster.size());
    }
    for (const nlohmann::json& node : view.at("nodes")) {
      if (node.at("name") != name || node.at("mode") == "removed") continue;
      if (node.at("alive") == true || !is_running(name)) break;
      return make_error(ErrorCode::kUnavailable,
                        "{} answers this client but not {}; expected a majority that reaches it. "
                        "Reconnect it, or stop it before its removal",
                        name, answering_name);
    }
    return {};
  }

  // Returns one of `urls` that sent no roster and that no member in `view` advertises, or an empty
  // string. It may belong to a node that joined while the view's node was cut off.
  std::string find_unknown_url(const nlohmann::json& view, const std::vector<std::string>& urls,
                               bool is_local_cluster) const {
    std::set<std::string> unknown_urls(urls.begin(), urls.end());
    for (const auto& [url, name] : names_by_url_) {
      if (!name.empty()) unknown_urls.erase(url);
    }
    for (const nlohmann::json& node : view.at("nodes")) {
      // A removed node's host may have joined under a new name. `cluster up` reuses no URL.
      if (node.at("mode") == "removed" && !is_local_cluster) continue;
      std::string url = node.at("api_url");
      if (url.ends_with('/')) url.pop_back();
      unknown_urls.erase(url);
    }
    return unknown_urls.empty() ? "" : *unknown_urls.begin();
  }

 private:
  void add_view(const nlohmann::json& view) {
    rosters_.insert(get_member_names(view));
    for (const nlohmann::json& node : view.at("nodes")) {
      urls_by_name_[node.at("name").get<std::string>()].insert(
          node.at("api_url").get<std::string>());
    }
  }

  Result<void> probe_urls(const ClusterClient& client, const std::vector<std::string>& urls) {
    constexpr int kProbeThreadCount = 64;
    std::mutex mutex;
    const auto probe_url = [&](int index) -> Result<void> {
      const auto view = client.call_node(urls[index], "GET", "/v1/cluster");
      const std::lock_guard lock(mutex);
      if (view && view->contains("answering_node")) {
        names_by_url_[urls[index]] = view->at("answering_node").get<std::string>();
        add_view(*view);
      } else if (!view && is_node_response(view.error())) {
        names_by_url_[urls[index]] = "";
      }
      return {};
    };
    const int url_count = static_cast<int>(urls.size());
    return run_in_parallel(url_count, std::clamp(url_count, 1, kProbeThreadCount), probe_url);
  }

  // A proxy before a lost node answers too, but not with a node's error document.
  static bool is_node_response(const Error& error) {
    return error.code == ErrorCode::kUnauthenticated ||
           (error.code == ErrorCode::kUnavailable &&
            (error.message.starts_with("node ") ||
             error.message.find("this node") != std::string::npos));
  }

  std::set<std::set<std::string>> rosters_;
  std::map<std::string, std::set<std::string>> urls_by_name_;
  // The name is empty if the node answered with an error.
  std::map<std::string, std::string> names_by_url_;
};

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
    return (*client)->call("PUT", format_mode_path(node_name), {{"mode", mode}});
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
    ClusterProbe probe;
    RETURN_IF_ERROR(probe.probe_nodes(**client, node_names));
    std::vector<std::string> lost_names = node_names;
    std::erase_if(lost_names, [&](const std::string& name) { return probe.is_running(name); });
    if (!lost_names.empty()) RETURN_IF_ERROR(remove_nodes(**client, probe, lost_names));
    std::vector<std::string> removed_names = std::move(lost_names);
    for (const std::string& name : node_names) {
      if (!probe.is_running(name)) continue;
      for (const std::string& removed_name : std::exchange(removed_names, {name})) {
        RETURN_IF_ERROR(wait_until_replaced(**client, removed_name, name));
      }
      RETURN_IF_ERROR(remove_nodes(**client, probe, {name}));
    }
    return ExitCode::kSuccess;
  }

  Result<void> remove_nodes(ClusterClient& client, const ClusterProbe& probe,
                            const std::vector<std::string>& names) const {
    const bool is_local_cluster =
        is_cluster_directory(std::filesystem::path(connection.get_config_path()).parent_path());
    bool may_take_effect = false;
    std::optional<Error> refusal;
    const Result<void> outcome = client.retry_on_nodes([&](const std::string& url) -> Result<void> {
      const Result<nlohmann::json> view = client.call_node(url, "GET", "/v1/cluster");
      RETURN_IF_ERROR(view);
      // A node always refuses its own removal, which would hide the reason of the others.
      if (refusal && view->value("answering_node", "") == names[0]) return *refusal;
      RETURN_IF_ERROR(probe.check_view(*view, names[0]));
      const std::string unknown_url =
          probe.find_unknown_url(*view, client.get_node_urls(), is_local_cluster);
      const Result<nlohmann::json> response = client.call_node(
          url, "PUT", format_mode_path(names[0]),
          {{"mode", "removed"},
           {"additional_node_names", names},
           {"permanently_lost", !probe.is_running(names[0]) && unknown_url.empty()}});
      may_take_effect |= !response && (response.error().code == ErrorCode::kIo ||
                                       response.error().message.starts_with(kUncertainModePrefix));
      if (!response && response.error().code == ErrorCode::kUnavailable) refusal = response.error();
      if (!response && !unknown_url.empty() &&
          response.error().message.find("permanently_lost") != std::string::npos) {
        return make_error(
            ErrorCode::kUnavailable,
            "the node at {} has no quorum, and its roster may be outdated: it lacks {}. "
            "Reconnect that node or, if it is lost or removed, delete it from api_urls",
            url, unknown_url);
      }
      RETURN_IF_ERROR(response);
      return {};
    });
    // The last attempt may have been refused for another reason.
    if (!outcome && may_take_effect) {
      print_note("one attempt may still take effect; check `parareal cluster status`");
    }
    RETURN_IF_ERROR(outcome);
    for (const std::string& name : names) {
      print_result({{"name", name}, {"mode", "removed"}}, name + " is removed");
    }
    return {};
  }
};

}  // namespace

void add_node_mode_commands(Command& parent) {
  parent.add_command<DrainCommand>("drain", "Move a node's work and data to the others");
  parent.add_command<ResumeCommand>("resume", "Return a drained node to service");
  parent.add_command<RemoveCommand>("remove", "Retire nodes and their disks permanently");
}

}  // namespace parareal::cli
