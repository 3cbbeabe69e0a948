// Tests through the C interface, as the service calls it.
#include "ocean_heat/ocean_heat.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "common/digest.h"
#include "common/input_parts.h"
#include "ocean_heat/test_problems.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/serial.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/segments.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/selection/method.h"
#include "scheme/selection/problem_completion.h"

namespace parareal::ocean_heat {
namespace {

using testing::HasSubstr;

int find_solver(const ModelInstance& instance, std::string_view name) {
  const PararealModelInfo& info = instance.get_info();
  const std::span solvers(info.coarse_solvers, info.coarse_solver_count);
  return static_cast<int>(
      std::ranges::find(solvers, name,
                        [](const auto& solver) { return std::string_view(solver.name); }) -
      solvers.begin());
}

class OceanHeatTest : public testing::Test {
 protected:
  OceanHeatTest() {
    problem_.set_step_count(8000);
    problem_.set_slice_count(20);
    problem_.set_tolerance(1e-3);
    problem_.mutable_model()->set_name("ocean-heat");
    add_parameter(make_integers_parameter("grid", std::array<int64_t, 3>{21, 14, 6}));
  }

  void add_parameter(const pb::ModelParameter& parameter) {
    *problem_.mutable_model()->add_parameters() = parameter;
  }

  void add_input(const std::string& name, const std::vector<int64_t>& shape, const State& values) {
    pb::ModelInput& input = *problem_.mutable_model()->add_inputs();
    input.set_name(name);
    input.mutable_shape()->Assign(shape.begin(), shape.end());
    *input.mutable_blob() = describe_blob(values);
    inputs_.push_back(values);
  }

  Result<std::unique_ptr<ModelInstance>> create_instance() const {
    const std::vector<std::span<const double>> inputs(inputs_.begin(), inputs_.end());
    return ModelInstance::create(get_model(), problem_, inputs);
  }

  pb::Problem problem_;
  std::vector<State> inputs_;
};

class SplitInputsTest : public OceanHeatTest {
 protected:
  static constexpr int64_t kCellCount = 48;

  // Sets five dated records, 526 steps apart, in parts of `part_record_count` records.
  void set_records(int64_t part_record_count) {
    problem_.mutable_model()->clear_inputs();
    problem_.set_step_count(2000);
    inputs_.clear();
    add_input("longitude", {4}, {0, 0.1, 0.2, 0.3});
    add_input("latitude", {4}, {0, 0.1, 0.2, 0.3});
    add_input("depth", {3}, {10, 100, 500});
    add_input("bathymetry", {4, 4}, State(16, 1000));
    const State times = {1, 1.01, 1.02, 1.03, 1.04};
    add_input("eastward_velocity_times", {5}, times);
    for (const std::string name :
         {"surface_temperature", "surface_heat_flux", "boundary_temperature"}) {
      add_input(name + "_times", {5}, times);
      add_input(name + "_range", {2}, {0, 0.36});
    }
    for (int64_t first_index = 0; first_index < 5; first_index += part_record_count) {
      const int64_t count = std::min(part_record_count, 5 - first_index);
      State values;
      for (int64_t index = 0; index < count * kCellCount; ++index) {
        values.push_back(0.01 * static_cast<double>((first_index * kCellCount + index) % 37));
      }
      const int64_t part_index = first_index / part_record_count;
      State surface_values;
      for (auto record = values.begin(); record != values.end(); record += kCellCount) {
        surface_values.insert(surface_values.end(), record, record + 16);
      }
      add_input(format_part_name("surface_temperature", part_index), {count, 4, 4}, surface_values);
      add_input(format_part_name("surface_heat_flux", part_index), {count, 4, 4}, surface_values);
      add_input(format_part_name("boundary_temperature", part_index), {count, 3, 16}, values);
      add_input(format_part_name("velocity_potential", part_index), {3 * count, 4, 4}, values);
      add_input(format_part_name("eastward_velocity", part_index), {count, 3, 4, 4}, values);
    }
  }

  void add_velocity_rates() {
    State rates;
    const std::vector<std::span<const double>> inputs(inputs_.begin(), inputs_.end());
    ASSERT_TRUE(visit_model_config(problem_, inputs, [&](const PararealConfig& config) {
      rates = *compute_velocity_rates_input(config);
      return Result<void>();
    }));
    add_input("velocity_rates", {4, 3}, rates);
  }

  State& get_input(const std::string& name) {
    const auto& inputs = problem_.model().inputs();
    return inputs_.at(std::ranges::find(inputs, name, &pb::ModelInput::name) - inputs.begin());
  }

  // The outputs of the fine solver and of every coarse solver.
  std::vector<State> run_solvers() const {
    const auto instance = *create_instance();
    std::vector<State> outputs = {*solve_to_step(*instance, problem_, 2000)};
    for (int index = 0; index < instance->get_coarse_solver_count(); ++index) {
      State state = instance->get_reduced_value_count(index) > 0
                        ? *instance->restrict_state(index, outputs[0])
                        : outputs[0];
      EXPECT_TRUE(instance->advance_coarse(index, state, 0, 2000));
      outputs.push_back(state);
    }
    return outputs;
  }

  std::string get_refusal() const {
    const auto instance = create_instance();
    return instance ? "" : instance.error().message;
  }
};

TEST_F(SplitInputsTest, PartsChangeNoSolverOutput) {
  set_records(5);
  const std::vector<State> expected_outputs = run_solvers();
  for (const int part_record_count : {1, 2}) {
    set_records(part_record_count);
    EXPECT_EQ(run_solvers(), expected_outputs);
    add_velocity_rates();
    EXPECT_EQ(run_solvers(), expected_outputs);
  }
}

TEST_F(SplitInputsTest, BoundsAndValidationCoverTheLastPart) {
  set_records(2);
  std::ranges::fill(inputs_.back(), 20);
  EXPECT_THAT(get_refusal(), HasSubstr("makes the fine step unstable"));
  inputs_.back().back() = 21;
  EXPECT_THAT(get_refusal(), HasSubstr("eastward_velocity.part2 contains 21"));
  set_records(2);
  add_input("northward_velocity.part1", {1}, {0});
  EXPECT_THAT(get_refusal(), HasSubstr("unknown input model.inputs.northward_velocity.part1"));
}

TEST_F(SplitInputsTest, CreateReadsNoLaterPartAndASolveOnlyItsOwn) {
  set_records(1);
  add_velocity_rates();
  std::vector<std::string> part_names;
  const auto instance = *ModelInstance::create(
      get_model(), problem_, std::vector<std::span<const double>>(inputs_.size()),
      [&](int index, std::span<double> values) {
        const std::string& name = problem_.model().inputs(index).name();
        if (is_later_part(name)) part_names.push_back(name);
        std::ranges::copy(inputs_[index], values.begin());
        return Result<void>();
      });
  EXPECT_THAT(part_names, testing::IsEmpty());
  State state(kCellCount);
  ASSERT_TRUE(instance->advance_fine(state, 1100, 100));
  ASSERT_TRUE(instance->advance_coarse(find_solver(*instance, "multirate"), state, 1100, 100));
  EXPECT_THAT(part_names, testing::UnorderedElementsAre(
                              "eastward_velocity.part2", "velocity_potential.part2",
                              "surface_temperature.part2", "surface_temperature.part3",
                              "surface_heat_flux.part2", "surface_heat_flux.part3",
                              "boundary_temperature.part2", "boundary_temperature.part3"));
}

TEST_F(SplitInputsTest, RecordBeyondItsSummaryFailsTheSolveThatLoadsIt) {
  for (const std::string name :
       {"eastward_velocity", "surface_temperature", "surface_heat_flux", "boundary_temperature"}) {
    set_records(1);
    add_velocity_rates();
    std::ranges::fill(get_input(name + ".part3"), 5);
    const auto instance = *create_instance();
    State state(kCellCount);
    EXPECT_TRUE(instance->advance_fine(state, 0, 100)) << name;
    EXPECT_FALSE(instance->advance_fine(state, 1500, 100)) << name;
  }
}

TEST_F(SplitInputsTest, ValueRangeCoversTheRangeOfEachInput) {
  for (const std::string name :
       {"surface_temperature", "surface_heat_flux", "boundary_temperature"}) {
    set_records(1);
    const double maximum = (*create_instance())->get_info().maximum_value;
    get_input(name + "_range") = {0, 90};
    EXPECT_GT((*create_instance())->get_info().maximum_value,
              name == "surface_heat_flux" ? maximum : 90)
        << name;
  }
}

// A change of this digest requires a new model version.
TEST_F(OceanHeatTest, ResultHasTheDigestOfThisVersion) {
  add_parameter(make_boolean_parameter("weather", true));
  add_parameter(make_number_parameter("seed", 5));
  const State state = *solve_to_step(**create_instance(), problem_, 8000);
  EXPECT_STREQ(get_model().version, "7");
  EXPECT_EQ(format_hex(compute_digest(std::span(state))),
            "9c9d16da05a4c750da35841486cca6de6c376c444a5343ae98b581f0c97a5293");
}

// Stored runs replay their coarse solves, so a change of this digest requires a new coarse_version.
TEST_F(OceanHeatTest, CoarseResultsHaveTheDigestOfThisVersion) {
  *problem_.mutable_model()->mutable_parameters(0) =
      make_integers_parameter("grid", std::array<int64_t, 3>{45, 14, 20});
  add_parameter(make_boolean_parameter("weather", true));
  const std::unique_ptr<ModelInstance> instance = *create_instance();
  const State start = *solve_to_step(*instance, problem_, 7000);
  State results;
  for (int index = 0; index < instance->get_coarse_solver_count(); ++index) {
    if (instance->get_reduced_value_count(index) > 0) continue;
    State state = start;
    results.push_back(*instance->advance_coarse(index, state, 7000, 400));
    results.insert(results.end(), state.begin(), state.end());
  }
  EXPECT_STREQ(get_model().coarse_version, "9");
  EXPECT_EQ(format_hex(compute_digest(std::span(results))),
            "fba48b98e5e87e7334c7d9bbda9d3ce79317677784a012b6a32518b522aa4d96");
}

TEST_F(OceanHeatTest, TrueErrorIsWithinTheCertifiedBound) {
  *problem_.add_scheme_options() = make_text_parameter("method", "multilevel");
  add_parameter(make_boolean_parameter("weather", true));
  const auto instance = *create_instance();
  ASSERT_TRUE(complete_problem(*instance, problem_));
  InProcessOptions options;
  options.on_accepted = [&](const pb::Certificate& certificate, auto, auto output) -> Result<void> {
    const State serial = *solve_to_step(*instance, problem_, 400 * (certificate.slice_index() + 1));
    EXPECT_LE(compute_distance(output, serial), certificate.error_bound());
    EXPECT_LE(certificate.error_bound(), 1e-3);
    return {};
  };
  const InProcessRun run = *run_in_process(get_model(), problem_, {}, options);
  ASSERT_EQ(run.certificates.size(), 20);
  EXPECT_GT(run.certificates.back().error_bound(), 0);
}

TEST_F(OceanHeatTest, LatencyScheduleNeedsOneFineSolveAndNoFullGridChain) {
  problem_.set_step_count(256 * 391);
  problem_.set_slice_count(256);
  problem_.set_schedule(pb::SCHEDULE_LATENCY);
  problem_.set_is_splitting_disabled(true);
  ASSERT_TRUE(complete_problem(**create_instance(), problem_));
  const InProcessRun run = *run_in_process(get_model(), problem_);
  ASSERT_EQ(run.certificates.size(), 256);
  EXPECT_EQ(run.certificates.back().fine_solve_count(), 1);
  // A full-grid chain alone would take more than 10 times as long as one fine solve.
  const ClusterTiming timing =
      make_cluster_timing(/*state_size_bytes=*/16'000'000, /*step_s=*/0.54);
  EXPECT_LT(replay_on_idle_cluster(problem_, run, timing).acceptance_times_s.back(),
            5 * 391 * timing.step_s);
}

TEST_F(OceanHeatTest, ShortRunFromTheInitialStateIsSolvedSerially) {
  problem_.set_step_count(300);
  problem_.set_slice_count(5);
  ASSERT_TRUE(complete_problem(**create_instance(), problem_));
  EXPECT_EQ(get_method(problem_), Method::kSequential);
}

TEST_F(OceanHeatTest, LongRunTakesOneSweepAndItsPredictedWork) {
  problem_.set_step_count(256 * 391);
  problem_.set_slice_count(256);
  ASSERT_TRUE(complete_problem(**create_instance(), problem_));
  ASSERT_EQ(get_method(problem_), Method::kSingleSweep);
  const InProcessRun run = *run_in_process(get_model(), problem_);
  ASSERT_EQ(run.certificates.size(), 256);
  EXPECT_LT(problem_.scheme().single_sweep().opening_index(), 16);
  EXPECT_EQ(256 - std::ranges::count(run.certificates, 0.0, &pb::Certificate::jump),
            count_segments(problem_, problem_.scheme().single_sweep().opening_index(), 256) - 1);
  const double work_ratio = compute_work_ratio(problem_, run.certificates);
  EXPECT_LT(work_ratio, 1.2);
  EXPECT_NEAR(work_ratio, problem_.scheme().predicted_work_ratio(), 0.05);
}

TEST_F(OceanHeatTest, MergedGridSolverPreservesConstantsAndCostsLess) {
  const auto instance = *create_instance();
  const auto& solvers = instance->get_info().coarse_solvers;
  const int index = find_solver(*instance, "red-black");
  ASSERT_EQ(solvers[index].reduced_value_count, 11 * 7 * 6);
  const State mask = instance->describe_fields()->at(4).values;
  EXPECT_EQ(*instance->prolong_state(index, *instance->restrict_state(index, mask)), mask);

  State state = *solve_to_step(*instance, problem_, 4000);
  State reduced_state = *instance->restrict_state(index, state);
  const double reduced_work = *instance->advance_coarse(index, reduced_state, 4000, 400);
  const double full_work =
      *instance->advance_coarse(find_solver(*instance, "imex1"), state, 4000, 400);
  EXPECT_LT(reduced_work, full_work / 4);
  EXPECT_LT(compute_distance(reduced_state, *instance->restrict_state(index, state)), 0.1);
}

TEST_F(OceanHeatTest, ImexStepCoversAtMost32FineSteps) {
  add_parameter(make_number_parameter("dx_m", 1e5));
  add_parameter(make_boolean_parameter("convection", false));
  const auto instance = *create_instance();
  State state = *solve_to_step(*instance, problem_, 0);
  EXPECT_NEAR(*instance->advance_coarse(find_solver(*instance, "imex1"), state, 0, 320),
              10 * (1 + 2 * PARAREAL_ALGEBRA_PASS_WORK), 0.01);
}

TEST_F(OceanHeatTest, DescribesCoordinatesMaskAndHeatContent) {
  add_input("longitude", {2}, {10, 11});
  add_input("latitude", {1}, {0});
  add_input("depth", {1}, {50});
  add_input("initial_temperature", {1, 1, 2}, {15, std::nan("")});
  const std::vector<ModelField> fields = *(*create_instance())->describe_fields();
  ASSERT_EQ(fields.size(), 11);
  EXPECT_THAT(fields[0].dimension_names, testing::ElementsAre("depth", "latitude", "longitude"));
  EXPECT_EQ(fields[3].values, (State{10, 11}));
  EXPECT_EQ(fields[4].values, (State{1, 0}));
  // One degree by the default cell size by 100 m.
  EXPECT_NEAR(fields[5].values[0] / (4.1e6 * 111195 * 5000 * 100), 1, 1e-5);
  EXPECT_EQ(fields[5].values[1], 0);
  EXPECT_EQ(fields[6].values, (State{0, 100}));
  EXPECT_EQ(fields[8].values, (State{9.5, 10.5, 10.5, 11.5}));
}

TEST_F(OceanHeatTest, RefusesTemperaturesInKelvin) {
  add_input("longitude", {1}, {10});
  add_input("latitude", {1}, {0});
  add_input("surface_temperature", {1, 1, 1}, {290});
  EXPECT_THAT(create_instance().error().message,
              HasSubstr("surface_temperature contains 290; expected -100 to 100"));
}

TEST_F(OceanHeatTest, RefusesAFieldThatDoesNotMatchTheAxes) {
  add_input("longitude", {2}, {10, 11});
  add_input("latitude", {1}, {0});
  add_input("bathymetry", {2, 1}, {100, 100});
  EXPECT_THAT(create_instance().error().message,
              HasSubstr("bathymetry has shape [2, 1]; expected [1, 2]"));
}

TEST_F(OceanHeatTest, RefusesADescendingAxis) {
  add_input("longitude", {1}, {10});
  add_input("latitude", {2}, {1, 0});
  EXPECT_THAT(create_instance().error().message, HasSubstr("latitude is 0 at index 1"));
}

// The request ID of a stored run is compared with the table as it was written.
TEST_F(OceanHeatTest, TableThatNamesRemovedSolverStaysValidAndUnchanged) {
  *problem_.add_scheme_options() = make_text_parameter("coarse_solver", "coarsened");
  ASSERT_TRUE(complete_problem(**create_instance(), problem_));
  EXPECT_EQ(problem_.scheme_options(0).text(), "coarsened");
  EXPECT_EQ(problem_.scheme().solver_names(problem_.scheme().coarse_solver_index()),
            "red-black-short");
}

}  // namespace
}  // namespace parareal::ocean_heat
