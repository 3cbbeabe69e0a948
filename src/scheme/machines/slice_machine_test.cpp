// The guarantees of the iteration, for every schedule, against the serial solve.

#include "scheme/machines/slice_machine.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <set>
#include <string>

#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/serial.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/selection/problem_completion.h"

namespace parareal {
namespace {

using testing::HasSubstr;

// A fine step takes 1 s, and everything but the model is free.
constexpr ClusterTiming kComputeOnlyTiming = {1, 0, 0, 0, 0, 0};

pb::ModelParameter make_coarse_behavior(const std::string& behavior) {
  return make_text_parameter("coarse_behavior", behavior);
}

// Runs `problem`, and fails unless true error <= bound <= tolerance at every step of every
// accepted slice, with equal bytes where the bound is 0.
Result<InProcessRun> run_against_serial(const pb::Problem& problem) {
  const std::unique_ptr<ModelInstance> model =
      *ModelInstance::create(get_test_model(), problem, {});
  std::vector<double> serial_state = *solve_to_step(*model, problem, 0);
  const auto compare = [&](const pb::Certificate& certificate, auto start_state,
                           auto output) -> Result<void> {
    std::vector<double> state(start_state.begin(), start_state.end());
    double error = compute_distance(state, serial_state);
    const StepRange range = get_step_range(problem, certificate.slice_index());
    for (int64_t offset = 0; offset < range.step_count; ++offset) {
      RETURN_IF_ERROR(model->advance_fine(state, range.first_step_index + offset, 1));
      RETURN_IF_ERROR(model->advance_fine(serial_state, range.first_step_index + offset, 1));
      error = std::max(error, compute_distance(state, serial_state));
    }
    const double bound = certificate.error_bound();
    const Digest expected_digest = compute_digest(bound == 0 ? serial_state : state);
    if (error <= bound && bound <= problem.tolerance() &&
        compute_digest(output) == expected_digest) {
      return {};
    }
    return make_error(ErrorCode::kDataLoss, "slice_index={} has error={} and error_bound={}",
                      certificate.slice_index(), error, bound);
  };
  return run_in_process(get_test_model(), problem, {}, {1, compare});
}

// Drives all machines of a run, and finishes tasks and delivers messages in a random order.
class ShuffledRun final : private TaskSource {
 public:
  ShuffledRun(const pb::Problem& problem, const TaskResultMap& results, uint64_t seed)
      : results_(results),
        delivered_counts_(problem.slice_count()),
        delivered_state_counts_(problem.slice_count()) {
    for (int index = 0; index < problem.slice_count(); ++index) {
      machines_.push_back(create_slice_machine(problem, index));
    }
    machines_[0]->advance(*this);
    std::mt19937_64 random(seed);
    while (!events_.empty()) {
      const auto offset = static_cast<int64_t>(random() % events_.size());
      const auto event = events_.extract(std::next(events_.begin(), offset));
      handle_event(event.value().first, event.value().second);
    }
  }

  // Every message, certificate and failure, up to the first slice without a certificate.
  std::vector<std::string> serialize_outputs() const {
    std::vector<std::string> outputs;
    for (const auto& machine : machines_) {
      const SliceOutput& output = machine->get_output();
      for (const auto& message : output.messages) outputs.push_back(message.SerializeAsString());
      if (output.failure) outputs.push_back(output.failure->SerializeAsString());
      if (!output.certificate) break;
      for (const auto& state : output.segment_states) outputs.push_back(state.SerializeAsString());
      outputs.push_back(output.certificate->SerializeAsString());
    }
    return outputs;
  }

  const SliceOutput& get_last_output() const { return machines_.back()->get_output(); }

 private:
  const pb::TaskResult* request_task(const pb::Task& task) override {
    std::string key = task.SerializeAsString();
    if (finished_tasks_.contains(key)) return &results_.at(key);
    events_.emplace(task.slice_index(), std::move(key));
    return nullptr;
  }

  static constexpr const char* kSegmentStateKey = "segment state";

  // An empty `task_key` stands for the delivery of the slice's next input.
  void handle_event(size_t index, const std::string& task_key) {
    if (task_key.empty()) {
      const auto& messages = machines_[index - 1]->get_output().messages;
      machines_[index]->add_input(messages[delivered_counts_[index]++]);
      schedule_delivery(index);
    } else if (task_key == kSegmentStateKey) {
      const auto& states = machines_[index - 1]->get_output().segment_states;
      machines_[index]->add_segment_state(states[delivered_state_counts_[index]++]);
      schedule_delivery(index);
    } else {
      finished_tasks_.insert(task_key);
    }
    machines_[index]->advance(*this);
    if (index + 1 < machines_.size()) schedule_delivery(index + 1);
  }

  void schedule_delivery(size_t index) {
    if (delivered_counts_[index] < machines_[index - 1]->get_output().messages.size()) {
      events_.emplace(index, "");
    }
    if (delivered_state_counts_[index] < machines_[index - 1]->get_output().segment_states.size()) {
      events_.emplace(index, kSegmentStateKey);
    }
  }

  const TaskResultMap& results_;
  std::vector<std::unique_ptr<SliceMachine>> machines_;
  std::vector<size_t> delivered_counts_;
  std::vector<size_t> delivered_state_counts_;
  std::set<std::string> finished_tasks_;
  std::set<std::pair<size_t, std::string>> events_;
};

template <typename Value>
Value generate_element(std::vector<Value> values) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::elementOf(std::move(values)));
}

std::vector<pb::ModelParameter> generate_scheme_options(bool can_use_middle_solver) {
  const auto method =
      generate_element<std::string>({"windowed", "multilevel", "single-sweep", "secant"});
  std::vector<pb::ModelParameter> options = {
      make_text_parameter("method", method),
      make_number_parameter("segment_slices", generate_element<int>({1, 2, 3, 8})),
      make_number_parameter("window", generate_element<int>({1, 2, 5, 64})),
      method == "single-sweep"
          ? make_number_parameter("max_work_ratio", 100)
          : make_text_parameter("coarse_solver",
                                generate_element<std::string>({"large-step", "paired"}))};
  if (method == "secant")
    options.push_back(make_number_parameter("max_pairs", generate_element<int>({1, 2, 12})));
  if (method == "multilevel" && can_use_middle_solver) {
    options.push_back(make_text_parameter("middle_solver",
                                          generate_element<std::string>({"fine", "small-step"})));
  }
  return options;
}

class SliceMachineTest : public testing::TestWithParam<pb::Schedule> {
 protected:
  static pb::Problem make_problem(TestProblemOptions options) {
    options.schedule = GetParam();
    return make_test_problem(options);
  }

  static pb::Problem generate_problem() {
    const int slice_count = generate_element<int>({1, 2, 3, 9, 20, 33});
    const bool has_middle_solver = *rc::gen::arbitrary<bool>();
    return make_problem({
        .step_count = slice_count * generate_element<int>({1, 30}) + *rc::gen::inRange(0, 30),
        .slice_count = slice_count,
        .tolerance = generate_element<double>({0, 3e-11, 1e-8, 1e-5, 1e-3, 0.1, 100}),
        .model_parameters = {make_number_parameter("seed", *rc::gen::inRange(0, 1000)),
                             make_number_parameter("rate", generate_element<double>({1e-5, 2e-3})),
                             make_boolean_parameter("middle_solver", has_middle_solver),
                             make_coarse_behavior(generate_element<std::string>(
                                 {"accurate", "accurate", "wrong", "noise", "nan", "error"}))},
        .scheme_options =
            generate_scheme_options(has_middle_solver && GetParam() == pb::SCHEDULE_THROUGHPUT),
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Schedules, SliceMachineTest,
                         testing::Values(pb::SCHEDULE_THROUGHPUT, pb::SCHEDULE_LATENCY));

TEST_P(SliceMachineTest, TrueErrorIsWithinBoundAndBoundWithinTolerance) {
  EXPECT_TRUE(rc::check([] {
    const pb::Problem problem = generate_problem();
    const Result<InProcessRun> run = run_against_serial(problem);
    if (!run) RC_FAIL(run.error().message);
    RC_ASSERT(std::ssize(run->certificates) == problem.slice_count());
  }));
}

TEST_P(SliceMachineTest, OutputsDoNotDependOnCompletionOrder) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    const pb::Problem problem = generate_problem();
    const InProcessRun run = *run_in_process(get_test_model(), problem);
    const ShuffledRun first(problem, run.task_results, seed);
    const ShuffledRun second(problem, run.task_results, seed + 1);
    RC_ASSERT(first.serialize_outputs() == second.serialize_outputs());
    RC_ASSERT(first.get_last_output().certificate->SerializeAsString() ==
              run.certificates.back().SerializeAsString());
  }));
}

// A step multiplies a uniform difference by exactly (1 - rate) * growth, so L is nearly attained.
TEST_P(SliceMachineTest, ModelThatMagnifiesErrorsStaysWithinBound) {
  PararealModel model = get_test_model();
  model.get_error_bounds = [](void* instance, int64_t first_step_index, int64_t step_count,
                              double* lipschitz_bound, double* rounding_bound) {
    const int32_t status = get_test_model().get_error_bounds(instance, first_step_index, step_count,
                                                             lipschitz_bound, rounding_bound);
    *lipschitz_bound = std::pow(0.998 * 1.003 + 1e-12, static_cast<double>(step_count));
    *rounding_bound *= *lipschitz_bound;
    return status;
  };
  for (const double tolerance : {1.0, 1e-2, 1e-5, 1e-8}) {
    pb::Problem problem =
        make_problem({.slice_count = 32,
                      .tolerance = tolerance,
                      .model_parameters = {make_number_parameter("growth", 1.003)}});
    ASSERT_TRUE(complete_problem(**ModelInstance::create(model, problem, {}), problem));
    const Result<InProcessRun> run = run_against_serial(problem);
    ASSERT_TRUE(run) << run.error().message;
    ASSERT_EQ(run->certificates.size(), 32);
    EXPECT_GT(run->certificates.back().error_bound(), 0);
  }
}

// With weak damping the jumps add up, so a test of each jump alone would accept too early.
TEST_P(SliceMachineTest, WrongCoarseSolverOnWeaklyDampedModelStaysWithinTolerance) {
  const InProcessRun run = *run_against_serial(
      make_problem({.step_count = 512 * 39,
                    .slice_count = 512,
                    .model_parameters = {make_number_parameter("rate", 0.002 / 39),
                                         make_coarse_behavior("wrong")}}));
  EXPECT_EQ(run.certificates.size(), 512);
}

TEST_P(SliceMachineTest, RunWithoutBudgetOrCoarseSolverCostsOneFineSolvePerSlice) {
  for (const pb::Problem& problem :
       {make_problem({.tolerance = 0}), make_problem({.tolerance = 1e-13}),
        make_problem({.model_parameters = {make_boolean_parameter("bounds", false)}}),
        make_problem({.model_parameters = {make_coarse_behavior("absent")}})}) {
    const InProcessRun run = *run_against_serial(problem);
    ASSERT_EQ(run.certificates.size(), 8);
    EXPECT_EQ(run.certificates.back().error_bound(), 0);
    EXPECT_EQ(compute_work_ratio(problem, run.certificates), 1);
    EXPECT_EQ(run.task_results.size(), 1 + 8);
  }
}

TEST_P(SliceMachineTest, UselessCoarseSolverTakesAtMostTenPercentAboveSerialTime) {
  for (const std::string behavior : {"noise", "nan", "error"}) {
    // The latency schedule's cycles cost about 10 fine solves before it abandons them.
    for (const int slice_count : {GetParam() == pb::SCHEDULE_LATENCY ? 256 : 32, 512}) {
      pb::Problem problem = make_problem({.step_count = 20 * slice_count,
                                          .slice_count = slice_count,
                                          .model_parameters = {make_coarse_behavior(behavior)}});
      problem.mutable_scheme()->clear_probes_growth_bound();
      const InProcessRun run = *run_against_serial(problem);
      const Replay replay = replay_on_idle_cluster(problem, run, kComputeOnlyTiming);
      EXPECT_LE(replay.acceptance_times_s.back(), 1.1 * 20 * slice_count) << behavior;
    }
  }
}

TEST_P(SliceMachineTest, WorkCountsEveryTask) {
  const InProcessRun run =
      *run_against_serial(make_problem({.step_count = 4000, .slice_count = 40}));
  double task_work = 0;
  for (const auto& [task, result] : run.task_results) task_work += result.work();
  double certified_work = 0;
  for (const pb::Certificate& certificate : run.certificates) certified_work += certificate.work();
  // A task that recurs is counted each time, and recorded once.
  EXPECT_GE(certified_work, task_work - 1e-6);
  EXPECT_LE(certified_work, 1.02 * task_work);
}

TEST_P(SliceMachineTest, ModelErrorFailsRunAtItsSlice) {
  const InProcessRun run = *run_against_serial(
      make_problem({.model_parameters = {make_number_parameter("failure_step", 550)}}));
  EXPECT_EQ(run.certificates.size(), 5);
  ASSERT_TRUE(run.failure);
  EXPECT_EQ(run.failure->code(), "model_failure");
  EXPECT_THAT(run.failure->message(), HasSubstr("slice_index=5"));
}

TEST_P(SliceMachineTest, IteratesThatContradictDeclaredBoundFailRun) {
  pb::Problem problem =
      make_problem({.model_parameters = {make_number_parameter("growth", 1.003)},
                    .scheme_options = {make_text_parameter("method", "windowed")}});
  problem.mutable_scheme()->clear_probes_growth_bound();
  const InProcessRun run = *run_in_process(get_test_model(), problem);
  ASSERT_TRUE(run.failure);
  EXPECT_EQ(run.failure->code(), "error_bound_contradicted");
  EXPECT_THAT(run.failure->message(), HasSubstr("lipschitz_bound=1"));
}

// At this tolerance every slice has one fine solve, so no two iterates are ever compared.
TEST_P(SliceMachineTest, FalseBoundFailsRunBeforeAnySliceIsAccepted) {
  for (const char* method : {"single-sweep", "multilevel", "windowed", "textbook", "secant"}) {
    // The true growth is 1.001 in a step and 1.1 in a slice.
    for (const double lipschitz_bound : {1.0, 1.09}) {
      pb::Problem problem =
          make_problem({.tolerance = 10,
                        .model_parameters = {make_number_parameter("growth", 1.003)},
                        .scheme_options = {make_text_parameter("method", method)}});
      std::ranges::fill(*problem.mutable_error_bounds()->mutable_lipschitz_bounds(),
                        lipschitz_bound);
      const InProcessRun run = *run_in_process(get_test_model(), problem);
      EXPECT_TRUE(run.certificates.empty()) << method;
      ASSERT_TRUE(run.failure);
      EXPECT_EQ(run.failure->code(), "error_bound_contradicted");
    }
  }
}

TEST_P(SliceMachineTest, AcceptedMessageAboveBudgetFailsSlice) {
  struct IdleSource : TaskSource {
    const pb::TaskResult* request_task(const pb::Task& /*task*/) override { return nullptr; }
  } source;
  const pb::Problem problem = make_problem({});
  const std::unique_ptr<SliceMachine> machine = create_slice_machine(problem, 3);
  pb::SliceMessage message;
  message.add_blobs();
  message.set_is_accepted(true);
  message.set_error_bound(1);
  machine->add_input(message);
  machine->advance(source);
  ASSERT_TRUE(machine->get_output().failure);
  EXPECT_EQ(machine->get_output().failure->code(), "invalid_message");
}

// Without mixing or damping, the detail within a pair is invisible to the reduced solver and never
// decays, so the three-level iteration cannot converge. The two-level one can.
TEST(LatencyScheduleTest, UselessReducedSolverFallsBackOnFullGridChain) {
  const pb::Problem problem =
      make_test_problem({.step_count = 256 * 100,
                         .slice_count = 256,
                         .schedule = pb::SCHEDULE_LATENCY,
                         .model_parameters = {make_number_parameter("mixing", 0),
                                              make_number_parameter("rate", 1e-5)},
                         .scheme_options = {make_text_parameter("method", "reduced-chain")}});
  const InProcessRun run = *run_against_serial(problem);
  const Replay replay = replay_on_idle_cluster(problem, run, kComputeOnlyTiming);
  EXPECT_LT(replay.acceptance_times_s.back(), 256 * 100 / 4);
}

TEST(WindowedMethodTest, FallbackSolverReplacesUselessReducedSolver) {
  const auto measure_latency_s = [](const std::string& fallback_solver) {
    const pb::Problem problem = make_test_problem(
        {.step_count = 128 * 100,
         .slice_count = 128,
         .model_parameters = {make_number_parameter("mixing", 0),
                              make_number_parameter("rate", 1e-5)},
         .scheme_options = {make_text_parameter("coarse_solver", "paired"),
                            make_text_parameter("fallback_solver", fallback_solver)}});
    const InProcessRun run = *run_against_serial(problem);
    EXPECT_EQ(ShuffledRun(problem, run.task_results, 1)
                  .get_last_output()
                  .certificate->SerializeAsString(),
              run.certificates.back().SerializeAsString());
    return replay_on_idle_cluster(problem, run, kComputeOnlyTiming).acceptance_times_s.back();
  };
  EXPECT_LT(measure_latency_s("large-step"), measure_latency_s("paired") / 3);
}

// In lock step, no fine solve starts before the sweep has reached the last slice, and no sweep
// starts before all fine solves have finished, so the run would take one chain per sweep.
TEST(PipelineTest, SweepsOverlapEachOtherAndFineSolves) {
  constexpr int kSliceCount = 200;
  constexpr double kFineTimeS = 100;
  constexpr double kChainTimeS = kSliceCount * kFineTimeS / 10;
  pb::Problem problem =
      make_test_problem({.step_count = kSliceCount * 100,
                         .slice_count = kSliceCount,
                         .tolerance = 1e-6,
                         .scheme_options = {make_text_parameter("method", "textbook"),
                                            make_text_parameter("coarse_solver", "large-step")}});
  problem.mutable_scheme()->clear_probes_growth_bound();
  const InProcessRun run = *run_against_serial(problem);
  const Replay replay = replay_on_idle_cluster(problem, run, kComputeOnlyTiming);
  const int sweep_count = run.certificates.back().fine_solve_count();
  ASSERT_GE(sweep_count, 3);
  EXPECT_LT(replay.acceptance_times_s[10], kChainTimeS / 2);
  EXPECT_LT(replay.acceptance_times_s.back(),
            1.02 * (kChainTimeS + sweep_count * 1.1 * kFineTimeS));
}

}  // namespace
}  // namespace parareal
