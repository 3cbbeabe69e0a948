#include "protocol/gangs/demand_estimate.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(DemandEstimateTest, UnsplitRunDemandsOnlyTheTasksOfItsWindow) {
  pb::Job job;
  job.mutable_problem()->set_slice_count(100);
  pb::SchemeParameters& scheme = *job.mutable_problem()->mutable_scheme();
  scheme.set_predicted_work_ratio(2);
  scheme.set_initial_window(2);
  scheme.set_max_window(8);
  const auto count_open_tasks = [&](int saved_count) {
    pb::SlotDemand demand;
    estimate_remaining_work(job, {.saved_count = saved_count}, demand);
    return demand.open_task_count();
  };
  EXPECT_EQ(count_open_tasks(0), 2);
  EXPECT_EQ(count_open_tasks(3), 5);
  EXPECT_EQ(count_open_tasks(50), 8);
  scheme.set_coarse_solver_index(-1);
  EXPECT_EQ(count_open_tasks(50), 1);
}

}  // namespace
}  // namespace parareal
