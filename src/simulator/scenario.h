// A healthy cluster and a few shortcuts, for scripted tests.
#pragma once

#include "protocol/wire.pb.h"
#include "simulator/client_requests.h"
#include "simulator/convergence.h"
#include "simulator/simulated_cluster.h"
#include "simulator/test_jobs.h"

namespace parareal::simulator {

struct ScenarioOptions {
  int node_count = 5;
  TestProblemOptions problem = {};
  bool has_input = false;
  int max_tile_count = 0;
  Duration solve_duration = std::chrono::seconds(2);
  uint64_t seed = 1;
  int solve_slot_count = 1;
  int max_started_run_count = 0;
  // Every scripted test thus loads its ended records on demand.
  int record_cache_slice_count = 0;
};

// Setting the environment variable PARAREAL_SIMULATOR_LOG prints the event log.
class Scenario {
 public:
  // Returns once the cluster has formed.
  explicit Scenario(const ScenarioOptions& options = {});

  SimulatedCluster& get_cluster() { return cluster_; }
  EventLoop& get_loop() { return cluster_.get_loop(); }
  SimulatedNode& get_node(int index) { return cluster_.get_nodes()[index]; }
  const pb::Job& get_job() const { return job_; }
  const std::string& get_run_id() const { return run_id_; }
  // Returns an empty string if there is none.
  std::string get_violation() { return get_loop().get_violation().value_or(""); }
  // The sum of one counter over the running nodes.
  int64_t sum_statistic(int64_t NodeStatistics::* counter);

  const pb::Problem& add_problem(const TestProblemOptions& options, int max_tile_count = 0) {
    return add_test_problem(references_, options, /*has_input=*/false, max_tile_count);
  }
  void submit_job();
  pb::RunStatus get_status();
  void wait_until_accepted(int accepted_count);
  // Any other outcome is a violation.
  pb::RunStatus wait_until_complete();

 private:
  ReferenceSet references_;
  pb::Job job_;
  SimulatedCluster cluster_;
  std::string run_id_;
};

// Aborts if the message is no Envelope.
pb::Envelope parse_envelope(const NetworkMessage& message);
// Asks each node about each submitted run once, so that the checker sees every answer.
void query_every_node(SimulatedCluster& cluster);
// Blocks all traffic from and to the node.
void isolate_node(SimulatedCluster& cluster, int index);
// Tells the node that `names` are removed, as an earlier release could decide without a majority.
void inject_removals(SimulatedCluster& cluster, SimulatedNode& node,
                     const std::vector<std::string>& names);
// Blocks all traffic between the first `first_side_count` nodes and the others.
void separate_nodes(SimulatedCluster& cluster, int first_side_count);

}  // namespace parareal::simulator
