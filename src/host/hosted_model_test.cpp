// Each call through a host, against the same call in this process. tests/models tests the sandbox.
#include "host/hosted_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "ocean_heat/ocean_heat.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/oracles/thread_gang.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/selection/problem_completion.h"
#include "scheme/tiling/tile.h"

namespace parareal {
namespace {

using State = std::vector<double>;
using testing::HasSubstr;

std::unique_ptr<ModelProxy> load_plugin(const std::filesystem::path& path) {
  return *load_hosted_model({.name = path.stem(),
                             .model_directory = path.parent_path(),
                             .isolation = pb::ISOLATION_NONE});
}

pb::Problem make_problem(const PararealModel& model,
                         const std::vector<pb::ModelParameter>& parameters = {}) {
  pb::Problem problem = make_incomplete_test_problem(
      {.step_count = 120, .slice_count = 3, .model_parameters = parameters});
  problem.mutable_model()->set_name(model.name);
  EXPECT_TRUE(complete_problem(**ModelInstance::create(model, problem, {}), problem));
  return problem;
}

pb::Problem make_ocean_problem(const PararealModel& model) {
  pb::ModelParameter grid;
  grid.set_key("grid");
  for (const int extent : {27, 13, 5}) grid.mutable_numbers()->add_values(extent);
  return make_problem(model, {grid});
}

// Cuts a random tile at a random index, `cut_count` times.
std::vector<PararealTile> draw_tiles(const PararealTiling& tiling, int cut_count, uint64_t seed) {
  std::mt19937_64 engine(seed);
  std::vector tiles = {get_whole_tile(tiling)};
  for (int cut_index = 0; cut_index < cut_count; ++cut_index) {
    PararealTile& tile = tiles[engine() % tiles.size()];
    const int axis = static_cast<int>(engine() % 2);
    if (get_extent(tile, axis) == 1) continue;
    PararealTile other = tile;
    tile.end[axis] = other.begin[axis] =
        tile.begin[axis] + 1 + static_cast<int64_t>(engine() % (get_extent(tile, axis) - 1));
    tiles.push_back(other);
  }
  return tiles;
}

void expect_equal_split_solves(const PararealModel& hosted_model,
                               const PararealModel& reference_model, const pb::Problem& problem) {
  const auto reference = *ModelInstance::create(reference_model, problem, {});
  State state(reference->get_info().value_count);
  ASSERT_TRUE(reference->write_initial_state(state));
  const std::span<const double> input = state;
  std::vector tasks = {make_fine_task(1, {})};
  if (reference->can_split_solver(0))
    tasks.push_back(make_chain_task(pb::TASK_KIND_COARSE, 1, {}, 0));
  uint64_t seed = 0;
  for (const pb::Task& task : tasks) {
    const TaskOutput expected = execute_task(*reference, problem, task, std::span(&input, 1));
    ASSERT_EQ(expected.result.failure(), "");
    // They select shallow, deep and overlapped exchanges, and moving tiles.
    for (const GangHints& hints : {GangHints{}, {1, 0.05, 0}, {1, 1, 1e-9}, {1e-3, 1, 0}}) {
      SCOPED_TRACE(++seed);
      const auto actual = execute_task_on_threads(
          hosted_model, problem, {}, task, state,
          draw_tiles(reference->get_info().tiling, static_cast<int>(seed % 6), seed), hints);
      ASSERT_TRUE(actual) << actual.error().message;
      EXPECT_EQ(actual->output.result.SerializeAsString(), expected.result.SerializeAsString());
    }
  }
}

TEST(HostedModelTest, CompletesTheSameProblemAndFields) {
  const auto model = load_plugin(OCEAN_HEAT_PATH);
  const pb::Problem problem = make_ocean_problem(ocean_heat::get_model());
  EXPECT_EQ(make_ocean_problem(*model).SerializeAsString(), problem.SerializeAsString());

  const auto actual = *ModelInstance::create(*model, problem, {});
  const auto expected = *ModelInstance::create(ocean_heat::get_model(), problem, {});
  const auto get_members = [](const ModelField& field) {
    return std::tie(field.role, field.name, field.units, field.standard_name, field.dimension_names,
                    field.shape, field.values);
  };
  EXPECT_TRUE(std::ranges::equal(*actual->describe_fields(), *expected->describe_fields(), {},
                                 get_members, get_members));
  const auto get_costs = [](const PararealTiling& tiling) {
    return State(tiling.column_costs, tiling.column_costs + tiling.shape[1] * tiling.shape[2]);
  };
  EXPECT_EQ(get_costs(actual->get_info().tiling), get_costs(expected->get_info().tiling));
  EXPECT_TRUE(actual->get_info().permits_daily_sampling);
}

TEST(HostedModelTest, RunWithReducedStatesHasTheSameCertificates) {
  const pb::Problem problem = make_test_problem({.schedule = pb::SCHEDULE_LATENCY});
  const auto model = load_plugin(TEST_RING_PATH);
  const InProcessRun actual =
      *run_in_process(*model, problem, {}, {.thread_count = 3, .on_accepted = nullptr});
  const InProcessRun expected = *run_in_process(get_test_model(), problem, {}, {});
  ASSERT_EQ(std::ssize(actual.certificates), problem.slice_count());
  EXPECT_TRUE(std::ranges::equal(actual.certificates, expected.certificates, {},
                                 &pb::Certificate::SerializeAsString,
                                 &pb::Certificate::SerializeAsString));

  const auto instance = *ModelInstance::create(*model, problem, {});
  EXPECT_EQ(*instance->restrict_state(1, State{1, 2, 3, 5}), State({1.5, 4}));
  EXPECT_EQ(*instance->prolong_state(1, State{7, 8}), State({7, 7, 8, 8}));
}

TEST(HostedModelTest, PackedHalosGiveTheUnsplitBits) {
  const PararealModel& reference = ocean_heat::get_model();
  expect_equal_split_solves(*load_plugin(OCEAN_HEAT_PATH), reference,
                            make_ocean_problem(reference));
}

TEST(HostedModelTest, PeriodicArrayHalosGiveTheUnsplitBits) {
  for (const char* path : {LORENZ96_PATH, TILED_PATH}) {
    const auto model = load_plugin(path);
    expect_equal_split_solves(*model, *model, make_problem(*model));
  }
}

TEST(HostedModelTest, RefusalsHaveTheSameMessages) {
  const auto model = load_plugin(TEST_RING_PATH);
  for (const int value_count : {1, 3}) {
    pb::ModelParameter parameter;
    parameter.set_key("value_count");
    parameter.set_number(value_count);
    const pb::Problem problem = make_incomplete_test_problem({.model_parameters = {parameter}});
    const std::string message = ModelInstance::create(*model, problem, {}).error().message;
    EXPECT_THAT(message, HasSubstr("model.value_count"));
    EXPECT_EQ(message, ModelInstance::create(get_test_model(), problem, {}).error().message);
  }
}

}  // namespace
}  // namespace parareal
