#include "protocol/gangs/sweep_queue.h"

#include <gtest/gtest.h>

#include "scheme/problem/task.h"

namespace parareal {
namespace {

pb::Task make_task(int slice_index, const std::string& input_digest) {
  pb::Blob input;
  input.set_digest(input_digest);
  return make_fine_task(slice_index, input);
}

class SweepQueueTest : public testing::Test {
 protected:
  SweepQueueTest() {
    problem_.set_step_count(100);
    problem_.set_slice_count(10);
    problem_.set_max_tile_count(2);
    queue_.add_request(make_task(0, "a"), /*end_index=*/10, {});
  }

  int submit_tasks() {
    int task_count = 0;
    while (queue_.submit_next_task(limits_)) ++task_count;
    return task_count;
  }

  void finish_task(const std::string& output_digest) {
    pb::TaskResult result;
    result.set_work(get_task_steps(problem_, *queue_.get_current_task()).step_count);
    result.add_outputs()->set_digest(output_digest);
    queue_.add_result(result, {});
  }

  pb::Problem problem_;
  SweepQueue queue_{problem_};
  SweepQueue::Limits limits_{2, 10, [](const Digest&) { return true; }};
};

TEST_F(SweepQueueTest, LookaheadFollowsRequestsAndSaves) {
  EXPECT_EQ(submit_tasks(), 3);
  finish_task("b");
  EXPECT_EQ(submit_tasks(), 0);
  EXPECT_FALSE(queue_.add_request(make_task(1, "b"), 10, {}));
  limits_.fine_end_index = 3;
  EXPECT_EQ(submit_tasks(), 0);
  limits_.fine_end_index = 10;
  EXPECT_EQ(submit_tasks(), 1);
}

TEST_F(SweepQueueTest, ResultServesOnlyTheInputThatProducedIt) {
  submit_tasks();
  finish_task("b");
  finish_task("c");
  EXPECT_EQ(queue_.find_result(make_task(1, "b"))->outputs(0).digest(), "c");
  EXPECT_TRUE(queue_.add_request(make_task(1, "other"), 10, {}));
  EXPECT_EQ(queue_.find_result(make_task(1, "other")), nullptr);
  EXPECT_TRUE(is_same_task(queue_.submit_next_task(limits_).value(), make_task(1, "other")));
}

TEST_F(SweepQueueTest, RequestThatItsSuccessorsOvertookRepeatsNoTask) {
  submit_tasks();
  finish_task("b");
  queue_.add_request(make_task(1, "b"), 10, {});
  EXPECT_FALSE(queue_.add_request(make_task(0, "a"), 10, {}));
  EXPECT_NE(queue_.find_result(make_task(0, "a")), nullptr);
  EXPECT_EQ(queue_.submit_next_task(limits_).value().slice_index(), 3);
  EXPECT_EQ(submit_tasks(), 0);
}

TEST_F(SweepQueueTest, NextAttemptStartsFromTheLastOutput) {
  submit_tasks();
  finish_task("b");
  queue_.abandon_submitted_tasks();
  EXPECT_TRUE(is_same_task(queue_.submit_next_task(limits_).value(), make_task(1, "b")));
  EXPECT_TRUE(queue_.submit_next_task(limits_).value().inputs().empty());
}

TEST_F(SweepQueueTest, NextAttemptContinuesAfterTheLastFinishedPart) {
  EXPECT_EQ(queue_.submit_next_task(limits_, 3).value().omitted_step_count(), 7);
  EXPECT_EQ(queue_.submit_next_task(limits_, 3).value().omitted_step_count(), 4);
  finish_task("partial");
  EXPECT_EQ(queue_.find_result(make_task(0, "a")), nullptr);
  queue_.abandon_submitted_tasks();
  pb::Task last_part = make_task(0, "partial");
  last_part.set_skipped_step_count(3);
  EXPECT_TRUE(is_same_task(queue_.submit_next_task(limits_, 4).value(), last_part));
  finish_task("b");
  EXPECT_EQ(queue_.find_result(make_task(0, "a"))->outputs(0).digest(), "b");
  EXPECT_EQ(queue_.find_result(make_task(0, "a"))->work(), 10);
  EXPECT_FALSE(is_part(queue_.submit_next_task(limits_).value()));
}

TEST_F(SweepQueueTest, ModelThatCannotBeSplitGetsNoParts) {
  problem_.clear_max_tile_count();
  EXPECT_FALSE(is_part(queue_.submit_next_task(limits_, 3).value()));
}

TEST_F(SweepQueueTest, TaskAfterAnotherSweepNamesItsInput) {
  queue_.submit_next_task(limits_);
  queue_.add_request(make_task(5, "x"), /*end_index=*/6, {});
  EXPECT_EQ(submit_tasks(), 1);
  finish_task("b");
  EXPECT_TRUE(is_same_task(queue_.submit_next_task(limits_).value(), make_task(1, "b")));
}

}  // namespace
}  // namespace parareal
