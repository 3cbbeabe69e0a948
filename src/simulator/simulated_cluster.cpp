#include "simulator/simulated_cluster.h"

#include <algorithm>

#include "protocol/gossip/cluster_identity.h"
#include "simulator/client_requests.h"
#include "simulator/message_format.h"

namespace parareal::simulator {
namespace {

constexpr int kSeedNodeCount = 3;
constexpr ClusterId kClusterId = 1;
// In heartbeat intervals.
constexpr int kClientTimeout = 12;
constexpr int kRetryTimeout = 300;
constexpr int kFormationTimeout = 100;

}  // namespace

SimulatedCluster::SimulatedCluster(const ReferenceSet& references, const ClusterOptions& options)
    : options_(options),
      loop_(options.seed, options.log_file),
      network_(loop_, options.network),
      checker_(loop_, references),
      context_{loop_, network_, references, checker_, nullptr},
      model_ids_(references.get_model_ids()) {}

SimulatedNode& SimulatedCluster::get_node(const std::string& name) {
  const auto node = std::ranges::find(nodes_, name, &SimulatedNode::get_name);
  CHECK(node != nodes_.end(), "no node has name={}", name);
  return *node;
}

void SimulatedCluster::set_task_observer(std::function<void(const TaskStart&)> observer) {
  context_.task_observer = std::move(observer);
}

SimulatedNode& SimulatedCluster::add_node(const NodeOptions& options) {
  NodeConfig config;
  config.name = fmt::format("n{}", nodes_.size());
  config.role = options.role;
  config.address = config.name;
  config.api_url = "http://" + config.name;
  config.failure_domain = options.failure_domain.empty() ? config.name : options.failure_domain;
  config.cluster_id = kClusterId;
  config.seed_addresses = {options.seed_address};
  config.solve_slot_count = options.solve_slot_count;
  config.input_cache_size_bytes = options.input_cache_size_bytes;
  config.max_started_run_count = options_.max_started_run_count;
  config.record_cache_slice_count = options_.record_cache_slice_count;
  config.models = model_ids_;
  config.heartbeat_interval = options_.heartbeat_interval;
  SimulatedNode& added = nodes_.emplace_back(context_, nodes_.size(), config, options.machine);
  for (SimulatedNode& node : nodes_) {
    if (&node == &added) break;
    if (node.get_config().role == pb::NODE_ROLE_COMPUTE) continue;
    if (node.get_index() < kSeedNodeCount || node.get_index() + 1 == added.get_index()) {
      added.add_seed_address(node.get_config().address);
      if (options.role == pb::NODE_ROLE_STORAGE) node.add_seed_address(config.address);
    }
  }
  if (nodes_.size() == 1) {
    pb::ClusterIdentity identity;
    identity.set_id(kClusterId);
    added.get_disk().restore_image({make_founding_rows(identity), {}});
  }
  added.start();
  return added;
}

void SimulatedCluster::wait_until_formed() {
  wait_until_clear(
      [this] {
        for (const SimulatedNode& node : nodes_) {
          if (!node.is_ready() || node.get_statistics().live_member_count < std::ssize(nodes_)) {
            return node.get_name() + " has not joined";
          }
        }
        return std::string();
      },
      kFormationTimeout * options_.heartbeat_interval);
}

void SimulatedCluster::send_request(SimulatedNode& node, const pb::ClientRequest& request,
                                    ResponseHandler on_response) {
  if (loop_.is_logging()) loop_.log("client -> {} {}", node.get_name(), format_message(request));
  if (request.submit().job().awaits_predecessor() && starters_.empty()) poll_start_requests();
  const auto handler = std::make_shared<ResponseHandler>(std::move(on_response));
  loop_.schedule(kClientTimeout * options_.heartbeat_interval, [handler] {
    if (*handler) std::exchange(*handler, nullptr)(make_unavailable_response("timeout"));
  });
  // An answer that arrives after the timeout is still checked.
  node.send_request(request, [this, &node, handler, request,
                              snapshot = checker_.record_request(request)](const auto& response) {
    if (loop_.is_logging()) {
      loop_.log("{} -> client ({}) {}", node.get_name(), get_request_run_id(request),
                format_message(response));
    }
    checker_.check_response(request, snapshot, response);
    if (answer_observer_ && response.error_code() == 0) answer_observer_();
    if (*handler) std::exchange(*handler, nullptr)(response);
  });
}

void SimulatedCluster::poll_start_requests() {
  while (starters_.size() < nodes_.size())
    starters_.emplace_back(context_, nodes_[starters_.size()]);
  for (SimulatedStarter& starter : starters_) starter.poll_start_requests();
  loop_.schedule(options_.heartbeat_interval / 4, [this] { poll_start_requests(); });
}

void SimulatedCluster::retry_request(const pb::ClientRequest& request,
                                     ResponseHandler on_response) {
  send_request(loop_.get_random().draw_element(nodes_), request,
               [this, request, on_response = std::move(on_response)](const auto& response) {
                 if (!is_retryable(response)) return on_response(response);
                 loop_.schedule(
                     loop_.get_random().draw_skewed_duration(options_.heartbeat_interval, 3),
                     [this, request, on_response] { retry_request(request, on_response); });
               });
}

pb::ClientResponse SimulatedCluster::execute_request(const pb::ClientRequest& request) {
  return await_response(
      request, [&](ResponseHandler handler) { retry_request(request, std::move(handler)); });
}

pb::ClientResponse SimulatedCluster::execute_request(SimulatedNode& node,
                                                     const pb::ClientRequest& request) {
  return await_response(
      request, [&](ResponseHandler handler) { send_request(node, request, std::move(handler)); });
}

pb::ClientResponse SimulatedCluster::await_response(
    const pb::ClientRequest& request, const std::function<void(ResponseHandler)>& send) {
  const auto answer = std::make_shared<std::optional<pb::ClientResponse>>();
  send([answer](const pb::ClientResponse& response) { *answer = response; });
  if (loop_.run_until([&] { return answer->has_value(); },
                      kRetryTimeout * options_.heartbeat_interval)) {
    return **answer;
  }
  loop_.require(false, "liveness: no node answers {}", format_message(request));
  return make_unavailable_response("timeout");
}

pb::ClientResponse SimulatedCluster::wait_for_outcome(const std::string& run_id, Duration timeout) {
  pb::ClientResponse response;
  wait_until_clear(
      [&] {
        response = execute_request(make_get_request(run_id));
        if (response.error_code() != 0 || response.run().state() != pb::RUN_STATE_RUNNING) {
          return std::string();
        }
        // A lost record may have gone back to a version before its release.
        if (response.run().control().is_held() && checker_.may_be_lost(run_id))
          execute_request(make_hold_request(response.run(), /*is_held=*/false));
        return fmt::format("run {} is stuck at accepted_count={} of {}", run_id,
                           response.run().accepted_count(), response.run().slice_count());
      },
      timeout);
  return response;
}

void SimulatedCluster::wait_until_clear(const std::function<std::string()>& find_unmet_condition,
                                        Duration timeout) {
  const Instant deadline = loop_.get_time() + timeout;
  while (!loop_.get_violation()) {
    const std::string unmet_condition = find_unmet_condition();
    if (unmet_condition.empty()) return;
    loop_.require(loop_.get_time() < deadline, "liveness: {}", unmet_condition);
    loop_.run_for(options_.heartbeat_interval);
  }
}

}  // namespace parareal::simulator
