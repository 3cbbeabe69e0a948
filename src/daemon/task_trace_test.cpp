#include "daemon/task_trace.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace parareal {
namespace {

using testing::ElementsAre;

std::vector<std::string> describe_spans(const TaskTrace& trace) {
  std::vector<std::string> descriptions;
  for (const api::TaskSpan& span : trace.get_spans()) {
    descriptions.push_back(fmt::format("{} {} {}", span.run_id, span.slot_index, span.outcome));
  }
  return descriptions;
}

TEST(TaskTraceTest, PreemptionSplitsASpanAndFreesItsSlot) {
  TaskTrace trace(10);
  trace.record_start(1, "preempted", {});
  trace.record_start(2, "parallel", {});
  trace.record_suspension(1);
  trace.record_start(3, "chain", {});
  trace.record_end(3, "finished");
  trace.record_resumption(1);
  trace.record_end(1, "finished");
  trace.record_end(2, "cancelled");
  trace.record_suspension(2);
  EXPECT_THAT(describe_spans(trace), ElementsAre("preempted 0 suspended", "chain 0 finished",
                                                 "preempted 0 finished", "parallel 1 cancelled"));
}

TEST(TaskTraceTest, TotalsCoverEverySpanOfATask) {
  TaskTrace trace(1);
  pb::TaskResult result;
  result.set_work(7);
  trace.record_start(1, "finished", {});
  trace.record_end(1, "finished", result);
  const double finished_time_s = trace.get_busy_seconds();
  trace.record_start(2, "preempted", {});
  trace.record_suspension(2);
  trace.record_end(2, "cancelled");
  const TaskTotals totals = trace.get_totals(api::SpanRole::kTask);
  EXPECT_EQ(totals.work, 7);
  EXPECT_EQ(totals.finished_time_s, finished_time_s);
  EXPECT_DOUBLE_EQ(finished_time_s + totals.abandoned_time_s, trace.get_busy_seconds());
  EXPECT_EQ(trace.get_totals(api::SpanRole::kCollector).work, 0);
}

TEST(TaskTraceTest, KeepsOnlyTheNewestSpans) {
  TaskTrace trace(2);
  for (TaskId task_id = 1; task_id <= 3; ++task_id) {
    trace.record_start(task_id, std::to_string(task_id), {});
    trace.record_end(task_id, "failed");
  }
  EXPECT_THAT(describe_spans(trace), ElementsAre("2 0 failed", "3 0 failed"));
}

}  // namespace
}  // namespace parareal
