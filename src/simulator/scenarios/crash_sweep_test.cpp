// Repeats one small run, with one fault after each of its messages in turn.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

enum class Fault { kSenderPowerLoss, kReceiverPowerLoss, kReceiverDiskLoss, kClusterPowerLoss };

void inject_fault(SimulatedCluster& cluster, Fault fault, const NetworkMessage& message) {
  const int victim_index =
      fault == Fault::kSenderPowerLoss ? message.source_index : message.destination_index;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (fault != Fault::kClusterPowerLoss && node.get_index() != victim_index) continue;
    node.crash(CrashKind::kPowerLoss);
    if (fault == Fault::kReceiverDiskLoss) node.get_disk().restore_image({});
    cluster.get_loop().schedule(1s, [&node] { node.start(); });
  }
}

// Returns false if the run completes with no more than `message_index` messages.
bool run_with_fault(Fault fault, int message_index) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 300, .slice_count = 3},
                     .has_input = true,
                     .solve_duration = 100ms});
  SimulatedCluster& cluster = scenario.get_cluster();
  int message_count = 0;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    if (message_count++ != message_index) return;
    cluster.get_loop().schedule(
        0s, [&cluster, fault, message] { inject_fault(cluster, fault, message); });
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  cluster.get_network().set_observer(nullptr);
  wait_for_recovery(cluster);
  wait_for_cleanup(cluster);
  EXPECT_EQ(scenario.get_violation(), "") << "message_index=" << message_index;
  return message_count > message_index;
}

class CrashSweepTest : public testing::TestWithParam<Fault> {};

TEST_P(CrashSweepTest, FaultAfterAnyMessageKeepsEveryGuarantee) {
  int message_index = 0;
  while (run_with_fault(GetParam(), message_index) && !HasFailure()) ++message_index;
  EXPECT_GT(message_index, 50);
  RecordProperty("message_count", message_index);
}

INSTANTIATE_TEST_SUITE_P(AllFaults, CrashSweepTest,
                         testing::Values(Fault::kSenderPowerLoss, Fault::kReceiverPowerLoss,
                                         Fault::kReceiverDiskLoss, Fault::kClusterPowerLoss));

}  // namespace
}  // namespace parareal::simulator
