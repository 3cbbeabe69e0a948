#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/method_cases.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kStorageNodeCount = 3;
constexpr int kValueCount = 1 << 14;
constexpr int64_t kStateSizeBytes = kValueCount * sizeof(double);

// The storage nodes have ample space, and no slots.
ScenarioOptions make_options(TestProblemOptions problem) {
  problem.model_parameters.push_back(make_number_parameter("value_count", kValueCount));
  return {.node_count = kStorageNodeCount,
          .problem = std::move(problem),
          .solve_duration = 200ms,
          .solve_slot_count = 0};
}

ScenarioOptions make_sequential_options(int slice_count) {
  return make_options(
      {.step_count = int64_t{2} * slice_count, .slice_count = slice_count, .tolerance = 0});
}

void set_cache_capacities(Scenario& scenario, double state_count) {
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    if (node.is_compute_node())
      node.get_disk().set_capacity_bytes(static_cast<int64_t>(state_count * kStateSizeBytes));
  }
}

void add_compute_nodes(Scenario& scenario, int node_count, double cache_state_count) {
  for (int index = 0; index < node_count; ++index)
    scenario.get_cluster().add_node({.solve_slot_count = 2, .role = pb::NODE_ROLE_COMPUTE});
  set_cache_capacities(scenario, cache_state_count);
  scenario.get_loop().run_for(10s);
}

void submit_job(Scenario& scenario, const std::string& request_id, const pb::Job& job) {
  const pb::ClientResponse response =
      scenario.get_cluster().execute_request(make_submit_request(request_id, job));
  EXPECT_EQ(response.error_message(), "");
}

void expect_completion(Scenario& scenario, const std::string& request_id, Duration timeout) {
  EXPECT_EQ(
      scenario.get_cluster().wait_for_outcome(compute_run_id(request_id), timeout).run().state(),
      pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(StateSpaceTest, RunWithoutSpaceBlocksNoOtherAndCompletesOnceItHasSpace) {
  ScenarioOptions options = make_sequential_options(8);
  options.max_started_run_count = 1;
  Scenario scenario(options);
  add_compute_nodes(scenario, 3, /*cache_state_count=*/1.5);
  scenario.submit_job();
  scenario.get_loop().run_for(30s);
  submit_job(scenario, "small", make_job(scenario.add_problem({.tolerance = 0}), 1s));
  expect_completion(scenario, "small", 1min);
  EXPECT_EQ(scenario.get_status().accepted_count(), 0);

  set_cache_capacities(scenario, 4.5);
  expect_completion(scenario, "scenario", 10min);
}

TEST(StateSpaceTest, NodeTakesPartAgainWithSpaceForFourStates) {
  Scenario scenario(make_sequential_options(8));
  add_compute_nodes(scenario, 2, /*cache_state_count=*/7);
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  set_cache_capacities(scenario, 0.1);
  scenario.get_loop().run_for(1min);
  set_cache_capacities(scenario, 7);
  expect_completion(scenario, "scenario", 5min);
}

TEST(StateSpaceTest, ChainStopsBeforeItFillsTheCachesDuringAStorageOutage) {
  Scenario scenario(make_sequential_options(120));
  add_compute_nodes(scenario, 2, /*cache_state_count=*/30);
  scenario.submit_job();
  scenario.wait_until_accepted(5);
  for (const int index : {1, 2}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(1min);
  for (const int index : {kStorageNodeCount, kStorageNodeCount + 1})
    EXPECT_GE(scenario.get_node(index).get_disk().get_free_bytes(), 2 * kStateSizeBytes);
  for (const int index : {1, 2}) scenario.get_node(index).start();
  expect_completion(scenario, "scenario", 10min);
}

TEST(StateSpaceTest, NodeWithoutSpaceSavesItsAcceptedSlices) {
  Scenario scenario(make_sequential_options(40));
  add_compute_nodes(scenario, 1, /*cache_state_count=*/100);
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  network.set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_copy_request(); });
  scenario.get_loop().run_for(30s);
  set_cache_capacities(scenario, 0.1);
  scenario.get_loop().run_for(30s);
  network.set_filter({});
  expect_completion(scenario, "scenario", 1min);
}

TEST(StateSpaceTest, ManyRunsShareSmallCaches) {
  constexpr int kRunCount = 12;
  Scenario scenario(make_sequential_options(6));
  add_compute_nodes(scenario, 2, /*cache_state_count=*/6);
  for (int index = 0; index < kRunCount; ++index) {
    ScenarioOptions options = make_sequential_options(6);
    options.problem.step_count *= 2 + index;
    submit_job(scenario, std::to_string(index),
               make_job(scenario.add_problem(options.problem), 5s));
  }
  for (int index = 0; index < kRunCount; ++index)
    expect_completion(scenario, std::to_string(index), 30min);
}

TEST(StateSpaceTest, AdmissionCountsUsedSpaceOnceAndEveryAdmittedRunCompletes) {
  constexpr int kSliceCount = 40;
  ScenarioOptions options = make_sequential_options(kSliceCount);
  options.solve_duration = 2s;
  Scenario scenario(options);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.get_disk().set_capacity_bytes(60 * kStateSizeBytes);
  add_compute_nodes(scenario, 1, /*cache_state_count=*/100);
  const auto is_admitted = [&](int slice_count) {
    const pb::Job job =
        make_job(scenario.add_problem(make_sequential_options(slice_count).problem), 2s);
    const pb::ClientRequest request = make_submit_request(std::to_string(slice_count), job);
    return scenario.get_cluster()
        .execute_request(scenario.get_node(0), request)
        .error_message()
        .empty();
  };
  // Of the space for 180 states, a slice reserves 4 and then uses 2.
  ASSERT_TRUE(is_admitted(kSliceCount));
  scenario.get_loop().run_for(1s);
  EXPECT_FALSE(is_admitted(6));
  scenario.get_loop().run_for(1min);
  EXPECT_FALSE(is_admitted(22));
  ASSERT_TRUE(is_admitted(15));
  expect_completion(scenario, "15", 5min);
  expect_completion(scenario, std::to_string(kSliceCount), 5min);
}

TEST(StateSpaceTest, SliceThatBarelyFitsAndKeepsAdvancingIsNotDelayed) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    ScenarioOptions options =
        make_options(make_problem_options({Method::kReducedChain}, /*slice_count=*/12));
    options.max_tile_count = 4;
    options.seed = seed;
    Scenario scenario(options);
    add_compute_nodes(scenario, 2, /*cache_state_count=*/57);
    scenario.submit_job();
    expect_completion(scenario, "scenario", 10min);  // The shortest backoff.
  }
}

// The seconds until `run_count` iterating runs have completed on one compute node.
double measure_iterating_runs_s(int run_count, int cache_state_count, uint64_t seed) {
  ScenarioOptions options =
      make_options(make_problem_options({Method::kReducedChain}, /*slice_count=*/8));
  options.seed = seed;
  Scenario scenario(options);
  add_compute_nodes(scenario, 1, cache_state_count);
  const Instant start_time = scenario.get_loop().get_time();
  for (int index = 0; index < run_count; ++index) {
    options.problem.step_count += 8;
    submit_job(scenario, std::to_string(index),
               make_job(scenario.add_problem(options.problem), options.solve_duration));
  }
  for (int index = 0; index < run_count; ++index)
    scenario.get_cluster().wait_for_outcome(compute_run_id(std::to_string(index)), 15min);
  return std::chrono::duration<double>(scenario.get_loop().get_time() - start_time).count();
}

TEST(StateSpaceTest, RunsThatFitOneAtATimeEndWithoutABackoff) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ASSERT_LT(measure_iterating_runs_s(1, /*cache_state_count=*/72, seed), 200);
    ASSERT_LT(measure_iterating_runs_s(2, /*cache_state_count=*/72, seed), 600)
        << "a run has waited for its backoff; seed=" << seed;
    EXPECT_LT(measure_iterating_runs_s(3, /*cache_state_count=*/60, seed), 600) << "seed=" << seed;
  }
}

using SmallCacheTest = testing::TestWithParam<std::tuple<MethodCase, bool>>;

TEST_P(SmallCacheTest, RunCompletes) {
  const auto& [method_case, is_split] = GetParam();
  ScenarioOptions options = make_options(make_problem_options(method_case, /*slice_count=*/12));
  options.max_tile_count = is_split ? 4 : 0;
  Scenario scenario(options);
  // With a wrong coarse solver, the last slices need most of this for their checkpoints.
  add_compute_nodes(scenario, 2, /*cache_state_count=*/45);
  scenario.submit_job();
  expect_completion(scenario, "scenario", 30min);
}

INSTANTIATE_TEST_SUITE_P(Methods, SmallCacheTest,
                         testing::Combine(testing::ValuesIn(kMethodCases), testing::Bool()),
                         format_case);

}  // namespace
}  // namespace parareal::simulator
