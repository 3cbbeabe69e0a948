#include "protocol/record/record_sync.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

class RecordSyncTest : public testing::Test {
 protected:
  // The holders are node1, node2 and, if `is_holder`, this node.
  pb::Register make_register(uint64_t version, bool is_holder) const {
    pb::Register value;
    value.mutable_summary()->set_run_id("0123456789abcdef");
    value.mutable_summary()->set_version(version);
    for (const char* name : {"node1", "node2", is_holder ? "node0" : "node3"}) {
      add_holder(*value.mutable_summary(), make_reference(*test_.context.membership.find(name)));
    }
    value.mutable_definition()->add_placement("node1");
    pb::Problem& problem = *value.mutable_definition()->mutable_job()->mutable_problem();
    problem.set_slice_count(1);
    problem.set_step_count(1);
    return value;
  }

  // The replica starts as that of a voter in the run's creation.
  bool is_caught_up_after(const std::vector<pb::Register>& registers) {
    RecordState state(test_.context.metadata, make_register(0, /*is_holder=*/true));
    RecordSync sync(test_.context, blobs_, state, /*is_caught_up=*/true, advance_call_);
    for (const pb::Register& value : registers) sync.adopt_register(value);
    return sync.is_caught_up();
  }

  TestCluster test_{4, 4};
  BlobTable blobs_{test_.context, {}};
  DeferredCall advance_call_{test_.context.runtime, [] {}};
};

TEST_F(RecordSyncTest, HolderOfEveryVersionStaysCaughtUp) {
  EXPECT_TRUE(is_caught_up_after({make_register(1, true), make_register(2, true)}));
}

TEST_F(RecordSyncTest, VoterThatBecomesAHolderLaterMustCatchUp) {
  EXPECT_FALSE(is_caught_up_after({make_register(1, false), make_register(2, true)}));
  EXPECT_FALSE(is_caught_up_after({make_register(2, true)}));
}

TEST_F(RecordSyncTest, HolderThatSkipsAVersionMustCatchUp) {
  EXPECT_FALSE(is_caught_up_after({make_register(1, true), make_register(3, true)}));
}

}  // namespace
}  // namespace parareal
