// `cluster recover` on the disks that a power loss leaves at a random time.
#include <gtest/gtest.h>

#include "protocol/recovery/recovery_plan.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kNodeCount = 5;
constexpr uint64_t kSeedCount = 12;

pb::NodeInventory make_inventory(SimulatedNode& node) {
  StoredState state = node.get_disk().get_stored_state();
  std::erase_if(state.blob_digests, [&](const Digest& digest) {
    return node.get_disk().find_blob(digest)->is_corrupt;
  });
  pb::NodeInventory inventory;
  inventory.set_name(node.get_name());
  inventory.mutable_process()->set_address(node.get_config().address);
  inventory.mutable_process()->set_failure_domain(node.get_config().failure_domain);
  inventory.mutable_process()->set_solve_slot_count(node.get_config().solve_slot_count);
  *inventory.add_directories() = make_directory_inventory(state);
  return inventory;
}

void recover_first_nodes(Scenario& scenario, int survivor_count) {
  scenario.submit_job();
  scenario.get_loop().run_for(scenario.get_loop().get_random().draw_duration(1s, 15s));
  std::vector<pb::NodeInventory> inventories;
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    node.crash(CrashKind::kPowerLoss);
    if (node.get_index() < survivor_count) inventories.push_back(make_inventory(node));
  }
  const RecoveryPlan plan = *plan_recovery(inventories);
  for (const pb::NodeInventory& inventory : inventories) {
    SimulatedNode& node = scenario.get_cluster().get_node(inventory.name());
    DiskImage image = node.get_disk().get_image();
    image.metadata = make_recovered_rows(plan, inventory, image.metadata);
    node.get_disk().restore_image(image);
    node.set_cluster_id(plan.identity.id());
    node.start();
  }
}

TEST(ClusterRecoveryTest, RecoveryFromAllDisksKeepsEveryGuarantee) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Scenario scenario({.node_count = kNodeCount, .has_input = true, .seed = seed});
    recover_first_nodes(scenario, kNodeCount);
    scenario.wait_until_complete();
    wait_for_recovery(scenario.get_cluster());
    wait_for_cleanup(scenario.get_cluster());
    EXPECT_EQ(scenario.get_violation(), "") << seed;
  }
}

TEST(ClusterRecoveryTest, RunCompletesOnAMinorityOfItsHolders) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Scenario scenario({.node_count = kNodeCount, .has_input = true, .seed = seed});
    recover_first_nodes(scenario, 2);
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "") << seed;
  }
}

TEST(ClusterRecoveryTest, RecordOfOneDiskSurvivesItsLossAfterTheOtherNodesHaveJoined) {
  Scenario scenario({.node_count = 3, .has_input = true});
  recover_first_nodes(scenario, 1);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(scenario.get_status().missing_holder_count(), 1);
  const ClusterId cluster_id = scenario.get_node(0).get_config().cluster_id;
  for (const int index : {1, 2}) {
    scenario.get_node(index).get_disk().restore_image({});
    scenario.get_node(index).set_cluster_id(cluster_id);
    scenario.get_node(index).start();
  }
  EXPECT_EQ(scenario.wait_until_complete().missing_holder_count(), 0);
  scenario.get_node(0).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_status().degraded_input_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
