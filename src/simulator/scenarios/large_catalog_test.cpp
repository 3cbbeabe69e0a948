// Clusters whose catalog exceeds kMaxMessageSizeBytes.
#include <gtest/gtest.h>

#include "protocol/membership/gossip_table.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kTombstoneCount = 14'000;

class LargeCatalogTest : public testing::Test {
 protected:
  // Restarts all three nodes, of which only the first two have the tombstones.
  LargeCatalogTest() {
    scenario_.submit_job();
    scenario_.wait_until_complete();
    pb::RunSummary tombstone;
    tombstone.set_version(2);
    tombstone.set_is_deleted(true);
    for (int index = 0; index < 16; ++index) {
      pb::NodeReference& holder = *tombstone.add_holders();
      holder.set_name(fmt::format("{:n>64}", index));
      holder.set_disk_id(index + 1);
    }
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.crash(CrashKind::kProcess);
      DiskImage image = node.get_disk().get_image();
      for (int index = 0; index < kTombstoneCount && node.get_index() < 2; ++index) {
        tombstone.set_run_id(fmt::format("{:016x}", index));
        image.metadata["run/" + tombstone.run_id()] = tombstone.SerializeAsString();
      }
      node.get_disk().restore_image(std::move(image));
      node.start();
    }
    cluster_.get_network().set_filter([this](const NetworkMessage& message) {
      max_message_size_bytes_ = std::max(max_message_size_bytes_, message.bytes.size());
      return !parse_envelope(message).has_catalog_query() || should_deliver_query_();
    });
  }

  static int count_runs(SimulatedNode& node) {
    return std::ranges::count_if(node.get_disk().get_image().metadata,
                                 [](const auto& row) { return row.first.starts_with("run/"); });
  }

  void TearDown() override {
    EXPECT_EQ(scenario_.get_violation(), "");
    EXPECT_LT(max_message_size_bytes_, 2 * kTablePageSizeBytes);
  }

  Scenario scenario_{{.node_count = 3}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  size_t max_message_size_bytes_ = 0;
  std::function<bool()> should_deliver_query_ = [] { return true; };
};

TEST_F(LargeCatalogTest, NodeJoinsOnlyWithEveryPageAlthoughQueriesAreLost) {
  should_deliver_query_ = [] { return false; };
  scenario_.get_node(2).crash(CrashKind::kProcess);
  SimulatedNode& node = cluster_.add_node();
  scenario_.get_loop().run_for(20s);
  EXPECT_FALSE(node.is_ready());
  should_deliver_query_ = [query_count = 0]() mutable { return ++query_count % 20 != 0; };
  cluster_.wait_until_clear([&] { return node.is_ready() ? "" : "the node has not joined"; }, 2min);
  scenario_.get_loop().run_for(50ms);
  EXPECT_EQ(count_runs(node), kTombstoneCount + 1);
}

TEST_F(LargeCatalogTest, ListAndHandoverOfANodeThatLacksTheCatalogAreAnswered) {
  // Node 2 joins through a node that lacks the tombstones too, and no table pull brings them.
  cluster_.get_network().set_filter([this](const NetworkMessage& message) {
    max_message_size_bytes_ = std::max(max_message_size_bytes_, message.bytes.size());
    return !parse_envelope(message).has_table_request() || message.source_index < 2 ||
           message.destination_index >= 2;
  });
  cluster_.add_node({.seed_address = "n2"});
  SimulatedNode& node = scenario_.get_node(2);
  cluster_.wait_until_clear(
      [&] { return cluster_.execute_request(node, make_list_request()).error_message(); }, 1min);
  scenario_.get_loop().run_for(20s);
  EXPECT_EQ(count_runs(node), kTombstoneCount + 1);
  EXPECT_EQ(count_runs(scenario_.get_node(3)), kTombstoneCount + 1);
}

}  // namespace
}  // namespace parareal::simulator
