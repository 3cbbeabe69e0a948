#include "cli/cluster/node_startup.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "cli/client/cluster_client.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/progress_bars.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 25ms;
constexpr int kPollThreadCount = 16;
constexpr double kStallTimeoutS = 120;
// A process that was just killed may still hold its ports and its data directory's lock.
constexpr int kMaxStartCount = 4;
constexpr double kRestartDelayS = 0.3;

struct StartingNode {
  LocalNode node;
  bool is_ready = false;
  bool keeps_exiting = false;
  int64_t alive_peer_count = 0;  // In its own view, itself included.
  int start_count = 0;
  Stopwatch time_since_start{};
  std::string last_error{};
};

class NodeStarter {
 public:
  NodeStarter(const std::vector<LocalNode>& nodes, ClientConfig config, ProcessLifetime lifetime)
      : client_(std::move(config), 0), lifetime_(lifetime), total_node_count_(std::ssize(nodes)) {
    for (const LocalNode& node : nodes) {
      if (node.get_process().is_paused()) {
        print_note(fmt::format("warning: {} is paused; SIGCONT resumes it", node.name));
      } else {
        nodes_.push_back({node});
      }
    }
  }

  Result<std::set<std::string>> run() {
    ProgressBars progress;
    Stopwatch time_since_progress;
    for (int64_t highest_count = 0; !nodes_.empty();) {
      for (StartingNode& node : nodes_) RETURN_IF_ERROR(start_if_down(node));
      RETURN_IF_ERROR(poll_nodes());
      RETURN_IF_ERROR(check_exits());

      const int64_t node_count = std::ssize(nodes_);
      int64_t peer_count = 0;
      for (const StartingNode& node : nodes_) {
        peer_count += std::min(node.alive_peer_count, node_count);
      }
      progress.update("nodes joined", peer_count / std::max<int64_t>(node_count, 1), node_count);
      if (std::ranges::all_of(nodes_, &StartingNode::is_ready)) break;
      if (peer_count > highest_count) time_since_progress = {};
      highest_count = std::max(highest_count, peer_count);
      if (time_since_progress.get_elapsed_s() > kStallTimeoutS) return describe_stall();
      RETURN_IF_ERROR(sleep_interruptibly(kPollInterval + node_count * 1ms));
    }
    return removed_names_;
  }

 private:
  Result<void> start_if_down(StartingNode& node) {
    const NodeProcess process = node.node.get_process();
    if (process.find_pid()) return {};
    node.is_ready = false;
    node.keeps_exiting = node.start_count == kMaxStartCount;
    if (node.keeps_exiting ||
        node.time_since_start.get_elapsed_s() < kRestartDelayS * node.start_count) {
      return {};
    }
    ++node.start_count;
    node.time_since_start = {};
    return process.start(lifetime_);
  }

  Result<void> poll_nodes() {
    member_list_budget_ = kPollThreadCount;
    needs_member_list_ = std::ranges::any_of(nodes_, &StartingNode::keeps_exiting);
    const auto poll_node = [this](int index) -> Result<void> {
      StartingNode& node = nodes_[index];
      if (node.is_ready && !needs_member_list_) return {};
      const Result<void> result = check_ready(node);
      node.is_ready = static_cast<bool>(result);
      if (!result) node.last_error = result.error().message;
      return {};
    };
    RETURN_IF_ERROR(run_in_parallel(static_cast<int>(nodes_.size()), kPollThreadCount, poll_node));
    std::erase_if(
        nodes_, [&](const StartingNode& node) { return removed_names_.contains(node.node.name); });
    return {};
  }

  Result<void> check_ready(StartingNode& node) {
    const std::string api_url = node.node.get_api_url();
    const Result<nlohmann::json> health = client_.call_node(api_url, "GET", "/v1/health");
    RETURN_IF_ERROR(health);
    node.alive_peer_count = health->value("alive_node_count", 0);
    if (node.alive_peer_count >= total_node_count_ && !needs_member_list_) return {};
    // The member list says which nodes are missing, but it is long, so few nodes are asked for it.
    if (member_list_budget_-- > 0) return check_member_list(api_url);
    return make_error(ErrorCode::kUnavailable, "it sees {} nodes alive", node.alive_peer_count);
  }

  Result<void> check_member_list(const std::string& api_url) {
    const Result<nlohmann::json> cluster = client_.call_node(api_url, "GET", "/v1/cluster");
    RETURN_IF_ERROR(cluster);
    std::set<std::string> alive_names;
    const std::lock_guard lock(mutex_);
    has_member_list_ = true;
    for (const nlohmann::json& member : cluster->at("nodes")) {
      if (member.at("alive")) alive_names.insert(member.at("name"));
      if (member.at("mode") == "removed") removed_names_.insert(member.at("name"));
    }
    for (const StartingNode& other : nodes_) {
      if (!alive_names.contains(other.node.name)) {
        return make_error(ErrorCode::kUnavailable, "it does not see {} alive", other.node.name);
      }
    }
    return {};
  }

  // A removed node exits by design, and only another node's member list tells that from a failure.
  Result<void> check_exits() const {
    const auto node = std::ranges::find_if(nodes_, &StartingNode::keeps_exiting);
    if (node == nodes_.end()) return {};
    if (!has_member_list_ && !std::ranges::all_of(nodes_, &StartingNode::keeps_exiting)) return {};
    const NodeProcess process = node->node.get_process();
    return make_error(ErrorCode::kUnavailable, "{} exits at startup; {} ends with: {}",
                      node->node.name, process.get_log_path().string(),
                      process.read_last_log_line());
  }

  Error describe_stall() const {
    const StartingNode& node = *std::ranges::find(nodes_, false, &StartingNode::is_ready);
    return make_error(ErrorCode::kUnavailable,
                      "{} is not ready, after {} s without progress: {}; see {}", node.node.name,
                      kStallTimeoutS, node.last_error,
                      node.node.get_process().get_log_path().string());
  }

  ClusterClient client_;
  ProcessLifetime lifetime_;
  int64_t total_node_count_;
  std::vector<StartingNode> nodes_;
  std::atomic<int> member_list_budget_ = 0;
  bool needs_member_list_ = false;
  std::mutex mutex_;
  std::set<std::string> removed_names_;
  bool has_member_list_ = false;
};

}  // namespace

Result<std::set<std::string>> start_nodes_until_ready(const std::vector<LocalNode>& nodes,
                                                      ClientConfig config,
                                                      ProcessLifetime lifetime) {
  return NodeStarter(nodes, std::move(config), lifetime).run();
}

}  // namespace parareal::cli
