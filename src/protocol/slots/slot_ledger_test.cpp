#include "protocol/slots/slot_ledger.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

constexpr int kNodeCount = 12;

pb::SlotDemand make_chain_demand(char run_id_digit) {
  pb::SlotDemand demand;
  demand.set_run_id(std::string(16, run_id_digit));
  demand.set_leader_name("node1");
  demand.set_gang_work(100);
  demand.set_max_gang_size(kNodeCount);
  return demand;
}

struct TestLedger {
  TestLedger() {
    ledger.set_listener([] {});
    ledger.handle_tick();
  }

  pb::Heartbeat write_next_heartbeat() {
    cluster.advance_time(kRetryPeriod);
    ledger.handle_tick();
    pb::Heartbeat heartbeat;
    ledger.write_heartbeat(heartbeat);
    return heartbeat;
  }

  TestCluster cluster{kNodeCount, kNodeCount};
  Neighbours neighbours{cluster.context};
  SlotLedger ledger{cluster.context, neighbours};
};

class SlotLedgerTest : public testing::Test, protected TestLedger {
 protected:
  pb::SlotDemand demand_ = make_chain_demand('a');
  const GangKey key_{demand_.run_id()};
};

TEST_F(SlotLedgerTest, GrantFollowsItsOwnRunAtOnceAndOtherRunsWithinAHeartbeat) {
  ledger.merge(demand_, /*is_urgent=*/false);
  EXPECT_EQ(ledger.get_grant(key_), kNodeCount);
  ledger.merge(make_chain_demand('b'), /*is_urgent=*/false);
  write_next_heartbeat();
  EXPECT_EQ(ledger.get_grant(key_), kNodeCount / 2);
  ledger.merge(make_chain_demand('c'), /*is_urgent=*/true);
  EXPECT_EQ(ledger.get_grant(key_), kNodeCount / 3);
  demand_.set_sequence(1);
  demand_.set_max_gang_size(2);
  ledger.merge(demand_, /*is_urgent=*/false);
  EXPECT_EQ(ledger.get_grant(key_), 2);
}

TEST_F(SlotLedgerTest, FreeSlotsOutsideItsPoolDoNotMeetAnUrgentGrant) {
  pb::SlotDemand unrestricted_demand = make_chain_demand('b');
  unrestricted_demand.set_max_gang_size(1);
  ledger.merge(unrestricted_demand, /*is_urgent=*/true);
  pb::SlotDemand urgent_demand = make_chain_demand('c');
  urgent_demand.set_priority(pb::PRIORITY_URGENT);
  for (const pb::Member* member : cluster.context.membership.get_roster()) {
    if (member->name() == "node1") continue;
    demand_.add_excluded_node_hashes(compute_short_hash(member->name()));
    urgent_demand.add_excluded_node_hashes(compute_short_hash(member->name()));
  }
  ledger.merge(urgent_demand, /*is_urgent=*/true);
  EXPECT_FALSE(ledger.has_unmet_grant_above(get_rank(demand_)));
  demand_.add_member_node_hashes(compute_short_hash("node1"));
  ledger.merge(demand_, /*is_urgent=*/true);
  EXPECT_EQ(ledger.get_grant(key_), 0);
  EXPECT_TRUE(ledger.has_unmet_grant_above(get_rank(demand_)));
}

TEST_F(SlotLedgerTest, HeartbeatsCarryTheLatestDemandOnce) {
  ledger.merge(demand_, /*is_urgent=*/true);
  ledger.merge(make_chain_demand('b'), /*is_urgent=*/true);
  demand_.set_sequence(1);
  ledger.merge(demand_, /*is_urgent=*/false);
  const pb::Heartbeat heartbeat = write_next_heartbeat();
  TestLedger recipient;
  recipient.ledger.read_heartbeat(heartbeat);
  ASSERT_NE(recipient.ledger.find(key_), nullptr);
  EXPECT_EQ(recipient.ledger.find(key_)->sequence(), 1);
  EXPECT_EQ(recipient.write_next_heartbeat().demands().hashes_size(), 2);
  recipient.ledger.read_heartbeat(heartbeat);
  EXPECT_FALSE(recipient.write_next_heartbeat().has_demands());
}

TEST_F(SlotLedgerTest, TruncatedDemandIsIgnored) {
  ledger.merge(demand_, /*is_urgent=*/false);
  pb::Heartbeat heartbeat = write_next_heartbeat();
  heartbeat.mutable_demands()->mutable_concatenation()->pop_back();
  TestLedger recipient;
  recipient.ledger.read_heartbeat(heartbeat);
  EXPECT_EQ(recipient.ledger.find(key_), nullptr);
}

TEST_F(SlotLedgerTest, FreeSlotsFollowMembersDeathsAndExpiry) {
  demand_.add_member_node_hashes(compute_short_hash("node1"));
  ledger.merge(demand_, /*is_urgent=*/false);
  EXPECT_EQ(ledger.list_free_nodes().size(), kNodeCount - 1);
  EXPECT_EQ(ledger.list_free_nodes(&demand_).size(), kNodeCount);
  cluster.kill_node("node2");
  EXPECT_EQ(ledger.get_slot_count(), kNodeCount - 1);
  cluster.advance_time({20});
  EXPECT_FALSE(write_next_heartbeat().has_demands());
  EXPECT_EQ(ledger.list_free_nodes().size(), kNodeCount);
  EXPECT_FALSE(ledger.has_rank_above(kRankCount - 1));
}

}  // namespace
}  // namespace parareal
