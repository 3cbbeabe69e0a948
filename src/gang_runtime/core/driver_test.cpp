#include "gang_runtime/core/driver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gang_runtime/core/test_costs.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using enum SolvePurpose;
using enum GangSolve::Input;

constexpr int kGridSize = 32;
constexpr int kStepsPerSlice = 20;

MATCHER_P3(IsSolve, purpose, member_count, input, "") {
  return arg.purpose == purpose && static_cast<int>(arg.get_member_count()) == member_count &&
         arg.input == input;
}

pb::Blob make_start_state(int slice_index) {
  pb::Blob blob;
  blob.set_digest(std::to_string(slice_index));
  return blob;
}

pb::Problem make_problem(const std::string& model_name) {
  pb::Problem problem;
  problem.mutable_model()->set_name(model_name);
  problem.set_max_tile_count(8);
  problem.add_split_solver_indexes(0);
  return problem;
}

// One step of the whole grid takes 1 s.
class TestGang {
 public:
  explicit TestGang(int member_count, const std::string& model_name = "plug-in")
      : problem(make_problem(model_name)) {
    start_attempt(member_count);
  }

  void start_attempt(int member_count) {
    driver.start_attempt(make_members(member_count));
    running_solves.clear();
    if (driver.needs_tiling()) driver.set_tiling(make_square_tiling(kGridSize));
    for (int index = 0; index < member_count; ++index) driver.handle_member_ready();
    has_submitted_ = false;
  }

  void submit_task(int slice_index, bool must_check_split = false,
                   pb::TaskKind kind = pb::TASK_KIND_FINE) {
    pb::Task task = make_chain_task(kind, slice_index, {make_start_state(slice_index)});
    if (std::exchange(has_submitted_, true)) task.clear_inputs();
    driver.submit_task(task, must_check_split);
    start_solves();
  }

  // Returns the solves that it finishes, until none is left or a result is rejected.
  std::vector<GangSolve> finish_solves() {
    std::vector<GangSolve> solves;
    while (!running_solves.empty() && !has_mismatch) {
      const GangSolve& solve = solves.emplace_back(running_solves.front());
      running_solves.pop_front();
      const std::vector<TileTimes> times = compute_times(solve);
      time_s += times[0].busy_time_s + times[0].communication_time_s;
      driver.finish_solve(times, time_s);
      start_solves();
      pb::TaskResult result;
      *result.add_outputs() = make_start_state(is_wrong(solve) ? -1 : solve.task.slice_index() + 1);
      has_mismatch = !driver.accept_result(result);
      start_solves();
    }
    return solves;
  }

  const pb::Problem problem;
  Driver driver{problem};
  CostTable costs = make_cost_table(kGridSize, get_uniform_cost);
  std::function<bool(const GangSolve&)> is_wrong = [](const GangSolve&) { return false; };
  std::deque<GangSolve> running_solves;
  double time_s = 0;
  bool has_mismatch = false;

 private:
  void start_solves() {
    while (const std::optional<GangSolve> solve = *driver.start_next_solve(time_s)) {
      running_solves.push_back(*solve);
    }
  }

  std::vector<TileTimes> compute_times(const GangSolve& solve) const {
    std::vector<TileTimes> times(solve.get_member_count());
    for (size_t index = 0; index < times.size(); ++index) {
      times[index].busy_time_s = (is_probe(solve.purpose) ? 2 : kStepsPerSlice) *
                                 (solve.layout ? costs.get_share(solve.layout->tiles[index]) : 1);
    }
    const double solve_time_s = std::ranges::max(times, {}, &TileTimes::busy_time_s).busy_time_s;
    for (TileTimes& tile : times) tile.communication_time_s = solve_time_s - tile.busy_time_s;
    return times;
  }

  bool has_submitted_ = false;
};

TEST(DriverTest, TwoSolvesRunAtOnceOnResidentTiles) {
  TestGang gang(10, "ocean-heat");
  for (int index = 0; index < 3; ++index) gang.submit_task(index);
  EXPECT_EQ(gang.running_solves.size(), 2);
  EXPECT_THAT(gang.finish_solves(),
              ElementsAre(IsSolve(kOutput, 8, kStored), IsSolve(kOutput, 8, kResident),
                          IsSolve(kOutput, 8, kResident)));
}

TEST(DriverTest, ProvedModelIsBalancedWithoutAScatter) {
  TestGang gang(4, "ocean-heat");
  gang.costs = make_cost_table(kGridSize, get_corner_cost);
  for (int index = 0; index < 6; ++index) gang.submit_task(index);
  const std::vector<GangSolve> solves = gang.finish_solves();
  EXPECT_NE(solves.back().layout, solves.front().layout);
  EXPECT_EQ(std::ranges::count(solves, kResident, &GangSolve::input), 5);
}

TEST(DriverTest, NoSolveStartsBeforeAllMembersAreReadyOrWithoutAnInput) {
  TestGang gang(2);
  gang.driver.start_attempt(make_members(2));
  gang.driver.handle_member_ready();
  gang.driver.submit_task(make_chain_task(pb::TASK_KIND_FINE, 0, {}), false);
  EXPECT_FALSE(gang.driver.start_next_solve(0)->has_value());
  gang.driver.handle_member_ready();
  EXPECT_EQ(gang.driver.start_next_solve(0).error().code, ErrorCode::kInvalidArgument);
}

TEST(DriverTest, NewAttemptReadsItsInputUnlessThatIsTheLastOutput) {
  TestGang gang(1);
  for (const auto& [slice_index, input] : {std::pair(0, kStored), {1, kLastOutput}, {1, kStored}}) {
    gang.start_attempt(1);
    gang.submit_task(slice_index);
    EXPECT_THAT(gang.finish_solves(), ElementsAre(IsSolve(kOutput, 1, input)));
  }
}

TEST(DriverTest, EachLayoutAndSolverIsProbedOnceFromOneState) {
  TestGang gang(2);
  for (const int index : {5, 6}) gang.submit_task(index);
  EXPECT_THAT(gang.finish_solves(),
              ElementsAre(IsSolve(kUnsplitProbe, 1, kStored), IsSolve(kSplitProbe, 2, kProbeState),
                          IsSolve(kOutput, 2, kStored), IsSolve(kOutput, 2, kResident)));
  gang.start_attempt(4);
  gang.submit_task(7);
  EXPECT_THAT(gang.finish_solves(),
              ElementsAre(IsSolve(kSplitProbe, 4, kProbeState), IsSolve(kOutput, 4, kLastOutput)));
  gang.start_attempt(4);
  gang.submit_task(8);
  gang.submit_task(9, /*must_check_split=*/false, pb::TASK_KIND_COARSE);
  EXPECT_THAT(gang.finish_solves(),
              ElementsAre(IsSolve(kOutput, 4, kLastOutput), IsSolve(kUnsplitProbe, 1, kProbeState),
                          IsSolve(kSplitProbe, 4, kProbeState), IsSolve(kOutput, 4, kLastOutput)));
}

TEST(DriverTest, ProbeFromTheInitialStateCoversOnlyTheFirstSlice) {
  TestGang gang(2);
  gang.is_wrong = [](const GangSolve& solve) {
    return solve.layout && solve.task.slice_index() > 0;
  };
  for (const int index : {0, 1}) gang.submit_task(index);
  EXPECT_THAT(gang.finish_solves().back(), IsSolve(kSplitProbe, 2, kProbeState));
  EXPECT_TRUE(gang.has_mismatch);
}

TEST(DriverTest, OldProbeStateIsReplaced) {
  TestGang gang(2);
  for (int index = 1; index < 22; ++index) gang.submit_task(index);
  gang.finish_solves();
  gang.start_attempt(4);
  gang.submit_task(22);
  EXPECT_THAT(gang.running_solves, ElementsAre(IsSolve(kUnsplitProbe, 1, kLastOutput)));
}

TEST(DriverTest, WrongLayoutOfTheBalancerSolvesNoTask) {
  TestGang gang(4);
  gang.submit_task(1);
  const LayoutPointer first_layout = gang.finish_solves().back().layout;
  gang.is_wrong = [&](const GangSolve& solve) {
    return solve.layout && solve.layout != first_layout;
  };
  gang.costs = make_cost_table(kGridSize, get_corner_cost);
  for (int index = 2; index < 10; ++index) gang.submit_task(index);
  const std::vector<GangSolve> solves = gang.finish_solves();
  EXPECT_TRUE(gang.has_mismatch);
  EXPECT_EQ(std::ranges::count_if(solves, gang.is_wrong), 1);
  EXPECT_EQ(solves.back().purpose, kSplitProbe);
}

TEST(DriverTest, RequestedCheckFindsADifferenceThatNoProbeShows) {
  TestGang gang(4);
  gang.is_wrong = [](const GangSolve& solve) { return solve.purpose == kOutput; };
  gang.submit_task(0, /*must_check_split=*/true);
  EXPECT_THAT(gang.finish_solves(),
              ElementsAre(IsSolve(kUnsplitProbe, 1, kStored), IsSolve(kSplitProbe, 4, kProbeState),
                          IsSolve(kReference, 3, kStored), IsSolve(kOutput, 4, kStored)));
  EXPECT_TRUE(gang.has_mismatch);
}

TEST(DriverTest, EightMembersSolveACostlyCornerSixTimesAsFastAsOne) {
  constexpr int kSliceCount = 32;
  TestGang gang(8);
  gang.costs = make_cost_table(kGridSize, get_corner_cost);
  for (int index = 0; index < kSliceCount; ++index) gang.submit_task(index, index % 11 == 0);
  EXPECT_EQ(std::ranges::count(gang.finish_solves(), kOutput, &GangSolve::purpose), kSliceCount);
  EXPECT_GT(kSliceCount * kStepsPerSlice / gang.time_s, 6);
}

}  // namespace
}  // namespace parareal
