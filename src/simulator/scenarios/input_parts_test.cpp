// Nodes fetch the parts of an input, as their workers read them in sequence.
#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace parareal::simulator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kStorageNodeCount = 3;
constexpr int kPartCount = 12;
constexpr int64_t kPartSizeBytes = 16'000'000;

pb::InputDemand::Part make_part(int part_index) {
  pb::InputDemand::Part part;
  part.mutable_blob()->set_digest(compute_digest(fmt::format("part {}", part_index)));
  part.mutable_blob()->set_size_bytes(kPartSizeBytes);
  return part;
}

// Acts as a worker that computes for `part_duration` on each part.
struct PartConsumer {
  SimulatedNode* node;
  Duration part_duration;
  int part_index = 0;
  Instant next_read_time{};
  Duration wait_duration{};  // After the first part.

  bool has_finished() const { return part_index == kPartCount || !node->is_running(); }

  void poll_part(Instant now) {
    if (has_finished() || now < next_read_time) return;
    pb::InputDemand demand;
    *demand.mutable_awaited_part() = make_part(part_index);
    for (int index = part_index + 1; index < std::min(part_index + 3, kPartCount); ++index)
      *demand.add_upcoming_parts() = make_part(index);
    node->demand_inputs("problem", demand);
    if (!node->has_blob_file(demand.awaited_part().blob().digest())) return;
    if (part_index++ > 0) wait_duration += now - next_read_time;
    next_read_time = now + part_duration;
  }
};

class InputPartsTest : public testing::Test {
 protected:
  void start_cluster(int compute_node_count, int64_t cache_size_bytes) {
    for (int index = 0; index < kStorageNodeCount; ++index) cluster_.add_node();
    cluster_.wait_until_formed();
    for (int index = 0; index < compute_node_count; ++index) {
      SimulatedNode& node = cluster_.add_node(
          {.role = pb::NODE_ROLE_COMPUTE, .input_cache_size_bytes = cache_size_bytes});
      consumers_.push_back({&node, seconds(6)});
    }
    cluster_.get_loop().run_for(seconds(20));
    for (int index = 0; index < kPartCount; ++index) {
      if (index != missing_part_index_) store_part(index);
    }
  }

  void store_part(int part_index) {
    for (int index = 0; index < kStorageNodeCount; ++index)
      cluster_.get_nodes()[index].upload_blob(make_part(part_index).blob());
  }

  // Returns whether every consumer has finished.
  bool consume_parts(Duration timeout) {
    EventLoop& loop = cluster_.get_loop();
    for (const Instant deadline = loop.get_time() + timeout; loop.get_time() < deadline;) {
      for (PartConsumer& consumer : consumers_) {
        consumer.poll_part(loop.get_time());
        max_stored_count_ =
            std::max(max_stored_count_, consumer.node->get_disk().get_image().blobs.size());
      }
      if (std::ranges::all_of(consumers_, &PartConsumer::has_finished)) return true;
      loop.run_for(milliseconds(20));
      if (loop.get_violation()) break;
    }
    EXPECT_EQ(loop.get_violation().value_or(""), "");
    return false;
  }

  int64_t count_storage_transfers() {
    int64_t size_bytes = 0;
    for (int index = 0; index < kStorageNodeCount; ++index)
      size_bytes += cluster_.get_nodes()[index].get_sent_blob_bytes();
    return size_bytes / kPartSizeBytes;
  }

  ReferenceSet references_;
  SimulatedCluster cluster_{references_, {}};
  std::vector<PartConsumer> consumers_;
  int missing_part_index_ = -1;
  size_t max_stored_count_ = 0;
};

TEST_F(InputPartsTest, GangGetsEachPartOnceFromStorageAndAheadOfNeed) {
  start_cluster(64, 4 * kPartSizeBytes);
  ASSERT_TRUE(consume_parts(seconds(90)));
  EXPECT_LE(count_storage_transfers(), 2 * kPartCount);
  EXPECT_LE(max_stored_count_, 4);
  for (const PartConsumer& consumer : consumers_) {
    EXPECT_LT(consumer.wait_duration, milliseconds(500));
    EXPECT_EQ(consumer.node->get_statistics().input_fetched_bytes_total,
              kPartCount * kPartSizeBytes);
  }
}

TEST_F(InputPartsTest, PeersThatHaveEvictedAPartDoNotWaitForEachOther) {
  start_cluster(13, 3 * kPartSizeBytes);
  for (int sweep_count = 1; sweep_count <= 3; ++sweep_count) {
    for (PartConsumer& consumer : consumers_) consumer = {consumer.node, seconds(2)};
    ASSERT_TRUE(consume_parts(seconds(2 * kPartCount + 3)));
    EXPECT_LE(count_storage_transfers(), sweep_count * 2 * kPartCount);
  }
}

TEST_F(InputPartsTest, CacheSmallerThanAPartHoldsOnlyTheAwaitedOne) {
  start_cluster(8, 0);
  ASSERT_TRUE(consume_parts(seconds(120)));
  EXPECT_EQ(max_stored_count_, 1);
}

TEST_F(InputPartsTest, LossOfPeersAndOfAStorageNodeOnlyDelaysTheOthers) {
  start_cluster(24, 4 * kPartSizeBytes);
  consume_parts(milliseconds(300));
  cluster_.get_nodes()[1].crash(CrashKind::kProcess);
  for (size_t index = 0; index < consumers_.size(); index += 3)
    consumers_[index].node->crash(CrashKind::kProcess);
  EXPECT_TRUE(consume_parts(seconds(6 * kPartCount + 15)));
}

TEST_F(InputPartsTest, MissingPartIsFetchedOnceItIsStoredAgain) {
  missing_part_index_ = 5;
  start_cluster(8, 4 * kPartSizeBytes);
  ASSERT_FALSE(consume_parts(seconds(120)));
  for (const PartConsumer& consumer : consumers_) EXPECT_EQ(consumer.part_index, 5);
  store_part(5);
  EXPECT_TRUE(consume_parts(seconds(60)));
}

}  // namespace
}  // namespace parareal::simulator
