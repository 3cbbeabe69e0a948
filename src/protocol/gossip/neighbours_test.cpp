#include "protocol/gossip/neighbours.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

class NeighboursTest : public testing::Test {
 protected:
  NeighboursTest() { neighbours_.handle_tick(Duration(0)); }

  void run_ticks(int tick_count) {
    for (int index = 0; index < tick_count; ++index) {
      test_.advance_time(kTickPeriod);
      test_.context.late_nodes.handle_tick();
      neighbours_.handle_tick(Duration(0));
    }
  }
  bool is_late(const std::string& name) const { return test_.context.late_nodes.contains(name); }

  TestCluster test_{2, 2};
  Neighbours neighbours_{test_.context};
};

TEST_F(NeighboursTest, NeighbourIsLateFromAMissedHeartbeatUntilTheNext) {
  run_ticks(5);
  EXPECT_FALSE(is_late("node1"));
  run_ticks(1);
  EXPECT_TRUE(is_late("node1"));
  EXPECT_FALSE(test_.context.membership.find("node1")->process().is_suspected());
  neighbours_.record_contact("node1");
  EXPECT_FALSE(is_late("node1"));
}

TEST_F(NeighboursTest, DelayedHeartbeatRaisesTheLateTimeoutTemporarily) {
  run_ticks(8);
  neighbours_.record_contact("node1");
  run_ticks(9);
  EXPECT_FALSE(is_late("node1"));
  for (int count = 0; count < 30; ++count) {
    neighbours_.record_contact("node1");
    run_ticks(4);
  }
  run_ticks(2);
  EXPECT_TRUE(is_late("node1"));
}

TEST_F(NeighboursTest, LateEntryOfANonNeighbourExpires) {
  test_.context.late_nodes.add("node2");
  run_ticks(23);
  EXPECT_TRUE(is_late("node2"));
  run_ticks(1);
  EXPECT_FALSE(is_late("node2"));
}

}  // namespace
}  // namespace parareal
