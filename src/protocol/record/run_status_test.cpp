#include "protocol/record/run_status.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(RunStatusTest, DeliveryThatLacksASavedSliceIsNotConfirmed) {
  const TestCluster cluster(1, 1);
  pb::Register value;
  value.mutable_definition()->mutable_job()->set_deliver_to("archive");
  value.mutable_delivery()->set_slice_count(2);
  value.mutable_delivery()->set_confirmed_at_ms(7);
  for (const int accepted_count : {1, 2, 3}) {
    pb::RunStatus status;
    status.set_accepted_count(accepted_count);
    describe_delivery(cluster.context.membership, value, /*report=*/{}, status);
    EXPECT_EQ(status.delivery().confirmed_at_ms(), accepted_count <= 2 ? 7 : 0);
    EXPECT_EQ(status.delivery().slice_count(), 2);
  }
}

}  // namespace
}  // namespace parareal
