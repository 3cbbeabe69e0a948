#include "api/fleet_demand.h"

#include <gtest/gtest.h>

#include "api/cpu_class_choice.h"
#include "api/fake_backend.h"
#include "protocol/queue/index_entry.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

constexpr int64_t kGib = int64_t{1} << 30;

// One started run that can use one slot.
class FleetDemandTest : public testing::Test {
 protected:
  FleetDemandTest() {
    run.set_run_id("00000000000000ab");
    *run.mutable_job()->mutable_problem() = make_test_problem({.slice_count = 1, .tolerance = 0});
    backend.answer_request = [this](const pb::ClientRequest& request) {
      pb::ClientResponse response;
      if (request.has_get_cluster()) *response.mutable_cluster() = cluster;
      if (request.has_get_run()) {
        *response.mutable_run() = run;
        response.set_error_code(can_read_job ? 0 : static_cast<int>(ErrorCode::kUnavailable));
      }
      if (request.has_list_runs()) {
        *response.add_runs() = run;
        response.mutable_runs(0)->clear_job();
        *response.mutable_queue() = queue;
      }
      return response;
    };
  }

  pb::MemberStatus& add_member(int slot_count, int64_t memory_bytes) {
    pb::MemberStatus& member = *cluster.add_members();
    member.set_is_alive(true);
    member.set_solve_slot_count(slot_count);
    member.set_memory_bytes(memory_bytes);
    member.add_models(get_model_id(run.job().problem()));
    return member;
  }

  Result<FleetDemand> request_demand() {
    std::optional<Result<FleetDemand>> demand;
    workload.list_active_runs([&](const Result<pb::ClientResponse>& list) {
      demand = estimate_fleet_demand(workload, *list);
    });
    for (const auto& function : std::exchange(timers, {})) function();
    return demand.value();
  }

  FleetDemand get_demand() {
    const Result<FleetDemand> demand = request_demand();
    EXPECT_TRUE(demand);
    return demand ? *demand : FleetDemand();
  }

  void set_omitted_runs(int run_count, int blocked_count) {
    queue.set_queued_count(run_count);
    pb::QueueStatus::OmittedGroup& group = *queue.add_omitted_groups();
    group.set_run_count(run_count);
    group.set_blocked_count(blocked_count);
    group.set_nominal_work(run_count * compute_nominal_work(run.job()));
  }

  pb::RunStatus run;
  pb::QueueStatus queue;
  pb::ClusterStatus cluster;
  bool can_read_job = true;
  FakeBackend backend;
  std::vector<std::function<void()>> timers;
  Workload workload{backend, [this](auto, const auto& function) { timers.push_back(function); }};
};

TEST_F(FleetDemandTest, StorageSlotsCountOnlyIfTheyCanSolveTheRun) {
  run.mutable_job()->mutable_problem()->set_model_memory_bytes(2 * kGib);
  pb::MemberStatus& member = add_member(4, 8 * kGib);
  const pb::MemberStatus capable_member = member;
  EXPECT_EQ(get_demand().compute_slot_count, 0);
  const std::vector<std::function<void()>> defects{
      [&] { member.clear_models(); },
      [&] { member.set_memory_bytes(kGib); },
      [&] { member.set_is_disk_full(true); },
      [&] { member.set_free_disk_bytes(1); },
      [&] { member.set_is_alive(false); },
      [&] { member.add_model_faults()->set_model_id(member.models(0)); }};
  for (const auto& add_defect : defects) {
    member = capable_member;
    add_defect();
    EXPECT_EQ(get_demand().compute_slot_count, 1);
  }
}

TEST_F(FleetDemandTest, UnreadJobIsAnErrorUnlessItsHoldersAreDead) {
  can_read_job = false;
  const Result<FleetDemand> demand = request_demand();
  ASSERT_FALSE(demand);
  EXPECT_EQ(demand.error().code, ErrorCode::kUnavailable);
  run.set_is_unavailable(true);
  EXPECT_FALSE(request_demand());
  run.set_is_blocked(true);
  EXPECT_TRUE(request_demand());
}

TEST_F(FleetDemandTest, BlockedAndHeldRunsDoNotCount) {
  set_omitted_runs(100, /*blocked_count=*/90);
  EXPECT_EQ(get_demand().slot_count, 1 + 10);
  queue.clear_omitted_groups();  // As after a hold.
  EXPECT_EQ(get_demand().slot_count, 1);
}

TEST_F(FleetDemandTest, QueuedRunsCountBeforeTheyAreRanked) {
  run.set_awaits_start(true);
  set_omitted_runs(3, /*blocked_count=*/0);
  EXPECT_EQ(get_demand().compute_slot_count, 3);
}

TEST_F(FleetDemandTest, LostSlicesOfEndedRunsCount) {
  run.set_state(pb::RUN_STATE_COMPLETE);
  add_member(0, kGib).set_recomputation_slot_count(2);
  const FleetDemand demand = get_demand();
  EXPECT_EQ(demand.compute_slot_count, 2);
  EXPECT_EQ(demand.max_slots_per_solve, 2);
}

TEST_F(FleetDemandTest, ChosenCpuClassCanSolveTheJob) {
  pb::Problem problem = run.job().problem();
  problem.mutable_model()->mutable_bundle()->set_is_cpu_dependent(true);
  problem.set_model_memory_bytes(8 * kGib);
  add_member(2, 16 * kGib).set_cpu_class("large");
  add_member(8, 2 * kGib).set_cpu_class("small");
  pb::MemberStatus& leaving_member = add_member(8, 16 * kGib);
  leaving_member.set_cpu_class("leaving");
  leaving_member.set_is_leaving(true);
  for (pb::MemberStatus& member : *cluster.mutable_members())
    member.add_bundle_runtimes(get_bundle_runtime(problem));
  assign_cpu_class(cluster, problem);
  EXPECT_EQ(problem.cpu_class(), "large");
}

}  // namespace
}  // namespace parareal::api
