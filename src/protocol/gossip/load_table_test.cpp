#include "protocol/gossip/load_table.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

constexpr size_t kBusyNodeCount = 24;

// The load tables of a whole cluster, which exchange samples along the real neighbour offsets.
class LoadTableTest : public testing::TestWithParam<size_t> {
 protected:
  LoadTableTest() {
    for (size_t index = 0; index < GetParam(); ++index) {
      NodeConfig config;
      config.name = fmt::format("node{}", index);
      config.random_seed = index;
      tables_.emplace_back(contexts_.emplace_back(config, StoredState(), environment_));
    }
    for (NodeContext& context : contexts_) {
      for (const NodeContext& other : contexts_) {
        context.membership.get_table().restore(other.runtime.get_name(),
                                               other.membership.get_self());
      }
    }
  }

  void exchange_heartbeats(int interval_count) {
    const size_t node_count = tables_.size();
    for (; interval_count > 0; --interval_count) {
      environment_.time += contexts_[0].runtime.get_duration(kRetryPeriod);
      std::vector<std::pair<size_t, pb::Heartbeat>> heartbeats;
      for (size_t index = 0; index < node_count; ++index) {
        contexts_[index].runtime.process_event([] {});
        for (const size_t offset : get_neighbour_offsets(node_count)) {
          for (const size_t recipient_index : {index + offset, index + node_count - offset}) {
            heartbeats.emplace_back(recipient_index % node_count, pb::Heartbeat());
            tables_[index].add_samples(heartbeats.back().second);
          }
        }
      }
      for (const auto& [index, heartbeat] : heartbeats) tables_[index].merge_samples(heartbeat);
    }
  }

  NullEnvironment environment_;
  std::deque<NodeContext> contexts_;
  std::deque<LoadTable> tables_;
};

TEST_P(LoadTableTest, ChangedLoadsReachTheClusterWithinSixHeartbeats) {
  exchange_heartbeats(10);
  for (size_t index = 0; index < kBusyNodeCount; ++index) {
    for (int count = 0; count < 50; ++count) tables_[index].record_own_load(1, 1);
  }
  exchange_heartbeats(6);
  size_t stale_count = 0;
  for (const LoadTable& table : tables_) {
    for (size_t index = 0; index < kBusyNodeCount; ++index) {
      stale_count += table.get_sample(contexts_[index].membership.get_self()).load() < 0.5;
    }
  }
  EXPECT_LE(stale_count, kBusyNodeCount * tables_.size() / 100);
}

// With 32 nodes, one round of 16 heartbeats carries exactly as many random samples as nodes.
INSTANTIATE_TEST_SUITE_P(NodeCounts, LoadTableTest, testing::Values(32, 96, 512));

}  // namespace
}  // namespace parareal
