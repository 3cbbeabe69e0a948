#include "protocol/queue/run_queue.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(RunQueueTest, SubmissionWithAnUnknownOutcomeKeepsItsShareOfTheLimit) {
  NodeConfig config = TestCluster::make_config();
  config.max_active_run_count = 1;
  NullEnvironment environment;
  NodeContext context{config, {}, environment};
  RunQueue queue(context);
  ASSERT_TRUE(queue.begin_submission("refused"));
  queue.end_submission("refused", /*may_exist=*/false);
  for (int attempt_index = 0; attempt_index < 2; ++attempt_index) {
    ASSERT_TRUE(queue.begin_submission("first"));
    queue.end_submission("first", /*may_exist=*/true);
    EXPECT_FALSE(queue.begin_submission("second"));
  }
  environment.time += context.runtime.get_duration({kUnpublishedRunTimeout.count + 1});
  context.runtime.process_event([&] { EXPECT_TRUE(queue.begin_submission("second")); });
}

}  // namespace
}  // namespace parareal
