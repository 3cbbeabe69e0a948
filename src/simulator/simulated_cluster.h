// A set of simulated nodes, and the client connection through which every request is checked.
#pragma once

#include <deque>

#include "simulator/repeated_work_checker.h"
#include "simulator/simulated_node.h"
#include "simulator/simulated_starter.h"

namespace parareal::simulator {

struct ClusterOptions {
  uint64_t seed = 0;
  std::FILE* log_file = nullptr;
  Duration heartbeat_interval = std::chrono::seconds(1);
  NetworkConditions network = {};
  int max_started_run_count = 0;
  int record_cache_slice_count = NodeConfig().record_cache_slice_count;
};

struct NodeOptions {
  std::string failure_domain = {};  // Empty for a domain of its own.
  int solve_slot_count = 1;
  MachineProperties machine = {};
  std::string seed_address = "n0";
  pb::NodeRole role = pb::NODE_ROLE_STORAGE;
  int64_t input_cache_size_bytes = NodeConfig().input_cache_size_bytes;
};

class SimulatedCluster {
 public:
  // `references` holds the problem of every job that will be submitted, and outlives the cluster.
  SimulatedCluster(const ReferenceSet& references, const ClusterOptions& options);

  EventLoop& get_loop() { return loop_; }
  SimulatedNetwork& get_network() { return network_; }
  HistoryChecker& get_checker() { return checker_; }
  const ClusterOptions& get_options() const { return options_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  SimulatedNode& get_node(const std::string& name);
  void set_task_observer(std::function<void(const TaskStart&)> observer);
  void set_split_fault_injector(SplitFaultInjector injector) {
    context_.split_fault_injector = std::move(injector);
  }
  void set_model_costs(const std::string& job_name, ModelCosts costs) {
    context_.model_costs[job_name] = std::move(costs);
  }
  void set_preparation_observer(std::function<void(int node_index)> observer) {
    context_.preparation_observer = std::move(observer);
  }
  // `observer` is called after each successful answer to a client.
  void set_answer_observer(Action observer) { answer_observer_ = std::move(observer); }

  // Creates and starts a node. Its seeds also include the first three nodes and the previous one.
  SimulatedNode& add_node(const NodeOptions& options = {});
  // Waits until every node sees every other alive.
  void wait_until_formed();

  // Calls `on_response` once; with kUnavailable if `node` does not answer in time.
  void send_request(SimulatedNode& node, const pb::ClientRequest& request,
                    ResponseHandler on_response);
  // Repeats the request on random nodes until the answer is not retryable.
  void retry_request(const pb::ClientRequest& request, ResponseHandler on_response);
  // Runs the loop until retry_request has an answer. A timeout is a violation, and the response is
  // kUnavailable after any violation.
  pb::ClientResponse execute_request(const pb::ClientRequest& request);
  // Runs the loop until `node` has answered or timed out.
  pb::ClientResponse execute_request(SimulatedNode& node, const pb::ClientRequest& request);
  // Polls until the run has ended or has an error. A timeout is a violation.
  pb::ClientResponse wait_for_outcome(const std::string& run_id, Duration timeout);

  // Runs the loop and calls `find_unmet_condition` once per heartbeat interval, until it returns an
  // empty string. After `timeout`, the string is reported as a violation.
  void wait_until_clear(const std::function<std::string()>& find_unmet_condition, Duration timeout);

 private:
  // Calls `send`, and runs the loop until it has called its handler.
  pb::ClientResponse await_response(const pb::ClientRequest& request,
                                    const std::function<void(ResponseHandler)>& send);
  // Repeats from the first submission of a queued run on.
  void poll_start_requests();

  ClusterOptions options_;
  EventLoop loop_;
  SimulatedNetwork network_;
  HistoryChecker checker_;
  SimulationContext context_;
  std::vector<std::string> model_ids_;
  Action answer_observer_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedStarter> starters_;  // By node index.
  RepeatedWorkChecker repeated_work_checker_{context_, nodes_, options_.heartbeat_interval};
};

}  // namespace parareal::simulator
