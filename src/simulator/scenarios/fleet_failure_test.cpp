// Faulty or absent compute nodes, beside storage nodes without slots.
#include <gtest/gtest.h>

#include "simulator/fleet_scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

const ScenarioOptions kOptions{.problem = {.step_count = 40, .slice_count = 4, .tolerance = 0}};

SimulatedNode& add_faulty_node(FleetScenario& scenario) {
  SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  node.set_worker_defect(WorkerDefect::kOutOfMemory);
  return node;
}

TEST(FleetFailureTest, FirstMachineStallsARunUntilAnotherJoins) {
  FleetScenario scenario(kOptions);
  scenario.submit_job();
  add_faulty_node(scenario);
  scenario.get_loop().run_for(5min);
  const pb::RunStatus status = scenario.get_status();
  ASSERT_EQ(status.state(), pb::RUN_STATE_RUNNING);
  EXPECT_NE(status.stall_cause(), "");
  scenario.add_compute_nodes(1);
  scenario.wait_until_complete();
}

// Delivers a worker failure of the slice to every holder, as if `node` had just returned.
void report_worker_failure(FleetScenario& scenario, const SimulatedNode& node, int slice_index) {
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  pb::Envelope report;
  network.set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.sender().name() == node.get_name()) report = envelope;
  });
  scenario.get_loop().run_for(3s);
  network.set_observer([](const NetworkMessage&) {});
  ASSERT_EQ(report.sender().name(), node.get_name());
  report.set_is_reply(false);
  report.set_run_id(scenario.get_run_id());
  report.set_slice_index(slice_index);
  report.mutable_record_report()->mutable_failure()->set_code("worker_failure");
  for (int index = 0; index < FleetScenario::kStorageNodeCount; ++index)
    scenario.get_node(index).receive_message(report.SerializeAsString());
  scenario.get_loop().run_for(10s);
}

TEST(FleetFailureTest, ReportThatIgnoresALiveNodeFailsNoRun) {
  ScenarioOptions options = kOptions;
  options.solve_duration = 1min;
  FleetScenario scenario(options);
  const SimulatedNode& node = *scenario.add_compute_nodes(2).front();
  scenario.submit_job();
  scenario.get_loop().run_for(10s);
  report_worker_failure(scenario, node, 0);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_RUNNING);
}

TEST(FleetFailureTest, LateReportCannotFailASavedSlice) {
  ScenarioOptions options = kOptions;
  options.solve_duration = 1min;
  FleetScenario scenario(options);
  const SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  report_worker_failure(scenario, node, 0);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_RUNNING);
}

int count_recomputation_slots(FleetScenario& scenario) {
  const pb::ClientResponse response =
      scenario.get_cluster().execute_request(make_cluster_request());
  int slot_count = 0;
  for (const pb::MemberStatus& member : response.cluster().members())
    slot_count += member.recomputation_slot_count();
  return slot_count;
}

TEST(FleetFailureTest, LostSliceOfACompleteRunAsksForASlotUntilItIsRecomputed) {
  FleetScenario scenario(kOptions);
  for (int count = 0; count < 2; ++count) scenario.get_cluster().add_node({.solve_slot_count = 0});
  SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  scenario.get_loop().run_for(20s);
  scenario.submit_job();
  const pb::RunStatus status = scenario.wait_until_complete();
  node.crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(20s);
  EXPECT_EQ(count_recomputation_slots(scenario), 0);

  for (const pb::NodeReference& copy : status.slices().rbegin()->output_copies())
    scenario.get_cluster().get_node(copy.name()).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(30min);
  EXPECT_EQ(count_recomputation_slots(scenario), 1);

  NodeOptions options{.role = pb::NODE_ROLE_COMPUTE};
  for (SimulatedNode& storage_node : scenario.get_cluster().get_nodes()) {
    if (storage_node.is_running()) options.seed_address = storage_node.get_name();
  }
  scenario.get_cluster().add_node(options);
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(scenario.get_status().degraded_slice_count(), 0);
  EXPECT_EQ(count_recomputation_slots(scenario), 0);
}

}  // namespace
}  // namespace parareal::simulator
