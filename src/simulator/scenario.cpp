#include "simulator/scenario.h"

#include <cstdlib>

#include "common/run_id.h"

namespace parareal::simulator {
namespace {

constexpr Duration kRunTimeout = std::chrono::hours(1);
constexpr char kRequestId[] = "scenario";

}  // namespace

Scenario::Scenario(const ScenarioOptions& options)
    : job_(make_job(
          add_test_problem(references_, options.problem, options.has_input, options.max_tile_count),
          options.solve_duration)),
      cluster_(references_,
               {.seed = options.seed,
                .log_file = std::getenv("PARAREAL_SIMULATOR_LOG") != nullptr ? stdout : nullptr,
                .max_started_run_count = options.max_started_run_count,
                .record_cache_slice_count = options.record_cache_slice_count}),
      run_id_(compute_run_id(kRequestId)) {
  for (int index = 0; index < options.node_count; ++index)
    cluster_.add_node({.solve_slot_count = options.solve_slot_count});
  cluster_.wait_until_formed();
}

int64_t Scenario::sum_statistic(int64_t NodeStatistics::* counter) {
  int64_t sum = 0;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running()) sum += node.get_statistics().*counter;
  }
  return sum;
}

void Scenario::submit_job() { cluster_.execute_request(make_submit_request(kRequestId, job_)); }

pb::RunStatus Scenario::get_status() {
  return cluster_.execute_request(make_get_request(run_id_)).run();
}

void Scenario::wait_until_accepted(int accepted_count) {
  cluster_.wait_until_clear(
      [&] {
        return get_status().accepted_count() >= accepted_count ? "" : "too few slices accept";
      },
      kRunTimeout);
}

pb::RunStatus Scenario::wait_until_complete() {
  const pb::ClientResponse response = cluster_.wait_for_outcome(run_id_, kRunTimeout);
  get_loop().require(response.run().state() == pb::RUN_STATE_COMPLETE, "the run ended as {}: {}{}",
                     pb::RunState_Name(response.run().state()), response.error_message(),
                     response.run().failure().message());
  return response.run();
}

pb::Envelope parse_envelope(const NetworkMessage& message) {
  pb::Envelope envelope;
  CHECK(envelope.ParseFromString(message.bytes), "node_index={} sent an invalid Envelope",
        message.source_index);
  return envelope;
}

void query_every_node(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    for (const auto& [run_id, run] : cluster.get_checker().get_runs()) {
      cluster.execute_request(node, make_get_request(run_id));
    }
  }
}

void isolate_node(SimulatedCluster& cluster, int index) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    cluster.get_network().block_direction(index, node.get_index());
    cluster.get_network().block_direction(node.get_index(), index);
  }
}

void inject_removals(SimulatedCluster& cluster, SimulatedNode& node,
                     const std::vector<std::string>& names) {
  pb::Envelope rumor;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == node.get_index()) rumor = parse_envelope(message);
  });
  cluster.get_loop().run_until([&] { return rumor.has_heartbeat(); }, kRunTimeout);
  cluster.get_network().set_observer([](const NetworkMessage&) {});
  for (const std::string& name : names) {
    pb::Member& member = *rumor.mutable_rumors()->add_members();
    member.set_name(name);
    member.set_mode(pb::NODE_MODE_REMOVED);
  }
  node.receive_message(rumor.SerializeAsString());
}

void separate_nodes(SimulatedCluster& cluster, int first_side_count) {
  for (int first = 0; first < first_side_count; ++first) {
    for (int second = first_side_count; second < std::ssize(cluster.get_nodes()); ++second) {
      cluster.get_network().block_direction(first, second);
      cluster.get_network().block_direction(second, first);
    }
  }
}

}  // namespace parareal::simulator
