#include <algorithm>
#include <charconv>

#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/progress_bars.h"
#include "protocol/requests/mode_outcome.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 1s;

class CopyProgress {
 public:
  // Returns the seconds since `remaining_count` last changed, or a slow copy advanced.
  double record_remaining_count(int64_t remaining_count, bool has_advancing_copy) {
    highest_count_ = std::max(highest_count_, remaining_count);
    bars_.update("copies moved and hashed", highest_count_ - remaining_count, highest_count_);
    if (std::exchange(previous_count_, remaining_count) != remaining_count || has_advancing_copy)
      time_since_change_ = {};
    return time_since_change_.get_elapsed_s();
  }

 private:
  ProgressBars bars_;
  int64_t highest_count_ = 0;
  int64_t previous_count_ = 0;
  Stopwatch time_since_change_;
};

// A node hashes its data only while it is asked, so all are asked together.
Result<std::vector<nlohmann::json>> get_drain_statuses(ClusterClient& client,
                                                       const std::vector<std::string>& names) {
  constexpr int kMaxConcurrentRequestCount = 32;
  std::vector<nlohmann::json> statuses(names.size());
  const auto read_status = [&](int index) -> Result<void> {
    Result<nlohmann::json> status =
        client.call("GET", fmt::format("/v1/nodes/{}/drain", escape_url_component(names[index])));
    RETURN_IF_ERROR(status);
    statuses[index] = *std::move(status);
    return {};
  };
  const int count = static_cast<int>(names.size());
  RETURN_IF_ERROR(run_in_parallel(count, std::min(count, kMaxConcurrentRequestCount), read_status));
  return statuses;
}

Result<void> wait_until_safe_to_stop(ClusterClient& client, const std::vector<std::string>& names,
                                     double timeout_s) {
  // A roster that has just changed needs more votes until it has settled.
  constexpr double kSettlingTimeoutS = 10;
  for (CopyProgress progress;;) {
    Result<std::vector<nlohmann::json>> statuses = get_drain_statuses(client, names);
    RETURN_IF_ERROR(statuses);
    std::erase_if(*statuses, [](const auto& status) { return status.at("safe_to_stop") == true; });
    int64_t remaining_count = 0;
    bool has_advancing_copy = false;
    for (const nlohmann::json& status : *statuses) {
      has_advancing_copy |=
          status.at("obstacle").at("message").get<std::string>().ends_with(kAdvancingCopySuffix);
      remaining_count += status.at("reference_count").get<int64_t>() +
                         status.at("unverified_count").get<int64_t>();
    }
    const double elapsed_s = progress.record_remaining_count(remaining_count, has_advancing_copy);
    if (statuses->empty()) return {};
    for (const nlohmann::json& status : *statuses) {
      const nlohmann::json& obstacle = status.at("obstacle");
      const bool needs_operator =
          obstacle.at("code") == "majority_needed" || obstacle.at("code") == "not_draining";
      if (elapsed_s > timeout_s || (needs_operator && elapsed_s > kSettlingTimeoutS)) {
        return make_error(ErrorCode::kResourceExhausted,
                          "{} is not safe to stop after {:.0f} s without progress: {}",
                          status.at("name").get<std::string>(), elapsed_s,
                          obstacle.at("message").get<std::string>());
      }
    }
    RETURN_IF_ERROR(sleep_interruptibly(kPollInterval));
  }
}

// Returns the `expected_mode_versions` of a request, with which it has no effect if a node executes
// it only after a later one.
Result<nlohmann::json> select_mode_versions(const nlohmann::json& cluster,
                                            const std::vector<std::string>& names) {
  nlohmann::json versions = nlohmann::json::object();
  for (const nlohmann::json& node : cluster.at("nodes")) {
    const std::string name = node.at("name");
    if (std::ranges::count(names, name) > 0) versions[name] = node.at("mode_version");
  }
  for (const std::string& name : names) {
    if (!versions.contains(name))
      return make_error(ErrorCode::kNotFound, "node {:?} is unknown", name);
  }
  return versions;
}

Result<nlohmann::json> request_mode(const ClusterClient& client, const std::string& url,
                                    const std::vector<std::string>& names, const std::string& mode,
                                    const nlohmann::json& versions) {
  return client.call_node(
      url, "PUT", fmt::format("/v1/nodes/{}/mode", escape_url_component(names.front())),
      {{"mode", mode}, {"additional_node_names", names}, {"expected_mode_versions", versions}});
}

// A node may have reported outdated versions, so the next attempt reads them again.
Error make_mismatch_retryable(Error error) {
  if (error.message.starts_with(kVersionMismatchPrefix)) error.code = ErrorCode::kUnavailable;
  return error;
}

// Returns the number that follows kPendingRemovalPrefix.
int64_t parse_remaining_count(const Error& error) {
  const std::string& message = error.message;
  int64_t count = 0;
  std::from_chars(message.data() + kPendingRemovalPrefix.size(), message.data() + message.size(),
                  count);
  return count;
}

struct NodeModeCommand {
  Connection connection;
  std::vector<std::string> node_names;

  void add_options(Command& command) {
    command.add_required("NODE", node_names, "Node names, as `cluster status` shows them");
    connection.add_cluster_options(command);
  }

  // All nodes get the mode in one change, so that no data moves from one of them to another.
  Result<void> set_mode(const std::string& mode) {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    return (*client)->retry_on_nodes([&](const std::string& url) -> Result<void> {
      const Result<nlohmann::json> cluster = (*client)->call_node(url, "GET", "/v1/cluster");
      RETURN_IF_ERROR(cluster);
      const Result<nlohmann::json> versions = select_mode_versions(*cluster, node_names);
      RETURN_IF_ERROR(versions);
      const auto response = request_mode(**client, url, node_names, mode, *versions);
      return response ? Result<void>() : make_mismatch_retryable(response.error());
    });
  }

  Result<ExitCode> set_and_print_mode(const std::string& mode) {
    RETURN_IF_ERROR(set_mode(mode));
    for (const std::string& name : node_names)
      print_result({{"name", name}, {"mode", mode}}, fmt::format("{} is {}", name, mode));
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
    RETURN_IF_ERROR(set_mode("draining"));
    RETURN_IF_ERROR(
        wait_until_safe_to_stop(**connection.get_client(), node_names, stall_timeout_s));
    for (const std::string& name : node_names) {
      print_result({{"name", name}, {"mode", "draining"}, {"drained", true}},
                   name + " is drained and safe to stop");
    }
    return ExitCode::kSuccess;
  }
};

struct ResumeCommand : NodeModeCommand {
  Result<ExitCode> execute() { return set_and_print_mode("active"); }
};

class RemoveCommand {
 public:
  void add_options(Command& command) {
    command.add_required("NODE", node_names_, "Node names, as `cluster status` shows them");
    connection_.add_cluster_options(command);
  }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection_.get_client();
    RETURN_IF_ERROR(client);
    const Result<void> outcome = wait_until_removed(**client);
    if (!outcome && may_have_effect_) {
      print_note(
          "some of the nodes may be draining or removed; check `parareal cluster status`. "
          "Repeat the command, or cancel it with `parareal cluster resume`");
    }
    RETURN_IF_ERROR(outcome);
    for (const std::string& name : node_names_) {
      print_result({{"name", name}, {"mode", "removed"}}, name + " is removed");
    }
    return ExitCode::kSuccess;
  }

 private:
  Result<void> wait_until_removed(ClusterClient& client) {
    for (CopyProgress progress;;) {
      RETURN_IF_ERROR(client.retry_on_nodes(
          [&](const std::string& url) { return request_removal(client, url); },
          std::vector(checking_urls_)));
      if (last_outcome_) return {};
      const Error& error = last_outcome_.error();
      const double stall_s = progress.record_remaining_count(
          parse_remaining_count(error), error.message.ends_with(kAdvancingCopySuffix));
      if (stall_s >= client.get_retry_timeout_s()) {
        return make_error(ErrorCode::kResourceExhausted, "no progress for {:.0f} s: {}", stall_s,
                          error.message);
      }
    }
  }

  // Also succeeds while the removal awaits its check.
  Result<void> request_removal(const ClusterClient& client, const std::string& url) {
    const Result<nlohmann::json> cluster = client.call_node(url, "GET", "/v1/cluster");
    RETURN_IF_ERROR(cluster);
    // A node always refuses its own removal, which would hide the reason of the others.
    const bool is_leaving =
        std::ranges::count(node_names_, cluster->value("answering_node", "")) > 0;
    if (is_leaving && !last_outcome_) return last_outcome_;
    // After the start of the check, the versions stay fixed, so that a resume cancels the removal.
    const bool has_started = !checking_urls_.empty();
    if (!has_started) {
      const Result<nlohmann::json> versions = select_mode_versions(*cluster, node_names_);
      RETURN_IF_ERROR(versions);
      mode_versions_ = *versions;
    }
    const auto response = request_mode(client, url, node_names_, "removed", mode_versions_);
    if (response) return last_outcome_ = {};
    const Error& error = response.error();
    last_outcome_ = has_started ? error : make_mismatch_retryable(error);
    may_have_effect_ |= !is_leaving && !error.message.starts_with(kUnchangedModePrefix);
    if (!error.message.starts_with(kPendingRemovalPrefix)) return last_outcome_;
    checking_urls_ = {url};
    return {};
  }

  Connection connection_;
  std::vector<std::string> node_names_;
  nlohmann::json mode_versions_;
  std::vector<std::string> checking_urls_;  // Of the node that last continued the check, if any.
  Result<void> last_outcome_;
  bool may_have_effect_ = false;
};

}  // namespace

void add_node_mode_commands(Command& parent) {
  parent.add_command<DrainCommand>("drain", "Move the nodes' work and data to the others");
  parent.add_command<ResumeCommand>("resume", "Return drained nodes to service");
  parent.add_command<RemoveCommand>("remove", "Retire nodes and their disks permanently");
}

}  // namespace parareal::cli
