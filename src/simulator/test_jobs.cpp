#include "simulator/test_jobs.h"

#include "scheme/oracles/serial.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::simulator {
namespace {

constexpr int kCatalogSize = 144;
constexpr int kFirstSegmentedIndex = 96;
constexpr int kFirstSecantIndex = 132;
constexpr int64_t kStepsPerSlice = 100;

TestProblemOptions draw_problem_options(Random& random) {
  static constexpr std::array kSliceCounts{1, 2, 3, 4, 5, 6, 6, 8, 8, 12};
  static constexpr std::array kTolerances{0.0, 1e-1, 1e-2, 1e-3, 1e-3, 1e-6};
  static constexpr std::array kCoarseBehaviors{"accurate", "accurate", "accurate", "accurate",
                                               "accurate", "wrong",    "noise",    "nan"};
  TestProblemOptions options;
  options.slice_count = random.draw_element(kSliceCounts);
  options.step_count = options.slice_count * kStepsPerSlice;
  options.tolerance = random.draw_element(kTolerances);
  if (random.draw_boolean(0.25)) options.schedule = pb::SCHEDULE_LATENCY;
  // Few distinct initial states, so that different runs share blobs.
  options.model_parameters = {
      make_number_parameter("seed", static_cast<double>(random.draw_integer(0, 3))),
      make_text_parameter("coarse_behavior", random.draw_element(kCoarseBehaviors))};
  if (random.draw_boolean(0.5)) {
    options.model_parameters.push_back(make_boolean_parameter("middle_solver", true));
  }
  if (random.draw_boolean(0.06)) {
    options.model_parameters.push_back(make_number_parameter(
        "failure_step", static_cast<double>(random.draw_integer(0, options.step_count - 1))));
  }
  if (options.schedule == pb::SCHEDULE_THROUGHPUT && random.draw_boolean(0.4)) {
    options.scheme_options = {
        make_number_parameter("initial_window", 2), make_number_parameter("window", 3),
        make_number_parameter("segment_slices",
                              options.tolerance < 1e-2 ? 1 + options.slice_count / 4 : 1)};
    if (options.slice_count % 3 == 0) {
      options.scheme_options.push_back(make_text_parameter("method", "single-sweep"));
      options.scheme_options.push_back(make_number_parameter("max_work_ratio", 3));
    }
  }
  return options;
}

// At least three segments, so that one has both a jump and a successor.
TestProblemOptions draw_segmented_problem_options(Random& random, bool is_single_sweep) {
  static constexpr std::array kSingleSweepTolerances{10.0, 10.0, 1.0, 0.1};
  TestProblemOptions options = draw_problem_options(random);
  const int segment_slice_count = static_cast<int>(random.draw_integer(2, 4));
  options.slice_count = 3 * segment_slice_count - 1 + static_cast<int>(random.draw_integer(0, 2));
  options.step_count = options.slice_count * kStepsPerSlice;
  options.scheme_options = {make_number_parameter("segment_slices", segment_slice_count),
                            make_number_parameter("initial_window", 2),
                            make_number_parameter("window", 3)};
  if (is_single_sweep) {
    options.tolerance = random.draw_element(kSingleSweepTolerances);
    options.scheme_options.push_back(make_text_parameter("method", "single-sweep"));
    options.scheme_options.push_back(make_number_parameter("max_work_ratio", 3));
  } else if (options.schedule == pb::SCHEDULE_THROUGHPUT &&
             std::ranges::count(options.model_parameters, "middle_solver",
                                &pb::ModelParameter::key) > 0) {
    options.scheme_options.push_back(make_text_parameter("method", "multilevel"));
    options.scheme_options.push_back(make_text_parameter("middle_solver", "small-step"));
  }
  return options;
}

// Enough segments for a sweep to use the map that it has fitted.
TestProblemOptions draw_secant_problem_options(Random& random) {
  TestProblemOptions options = draw_problem_options(random);
  options.slice_count = static_cast<int>(random.draw_integer(10, 14));
  options.step_count = options.slice_count * kStepsPerSlice;
  options.scheme_options = {
      make_text_parameter("method", "secant"),
      make_number_parameter("segment_slices", static_cast<double>(random.draw_integer(1, 2))),
      make_number_parameter("max_pairs", static_cast<double>(random.draw_integer(2, 4))),
      make_number_parameter("map_relative_error", 0.1)};
  return options;
}

TestProblemOptions draw_catalog_entry(Random& random, size_t index) {
  if (index < kFirstSegmentedIndex) return draw_problem_options(random);
  return index < kFirstSecantIndex ? draw_segmented_problem_options(random, index % 4 < 2)
                                   : draw_secant_problem_options(random);
}

// The cluster and the in-process executor share the slice's code, so only the serial solve can
// expose a fault in it.
InProcessRun run_and_compare_with_serial(const pb::Problem& problem) {
  const std::unique_ptr<ModelInstance> model =
      *ModelInstance::create(get_test_model(), problem, {});
  std::vector<double> serial_state = *solve_to_step(*model, problem, 0);
  Digest predecessor_digest = compute_digest(std::span<const double>(serial_state));
  InProcessOptions options;
  options.on_accepted = [&](const pb::Certificate& certificate,
                            std::span<const double> /*start_state*/,
                            std::span<const double> output) -> Result<void> {
    const int slice_index = certificate.slice_index();
    const StepRange steps = get_step_range(problem, slice_index);
    RETURN_IF_ERROR(model->advance_fine(serial_state, steps.first_step_index, steps.step_count));
    const double error = compute_distance(output, serial_state);
    CHECK(error <= certificate.error_bound() && certificate.error_bound() <= problem.tolerance(),
          "guarantee 1: slice_index={} has error={}, error_bound={} and tolerance={}", slice_index,
          error, certificate.error_bound(), problem.tolerance());
    CHECK(certificate.predecessor_output_digest() == predecessor_digest,
          "guarantee 3: slice_index={} accepted before its predecessor", slice_index);
    predecessor_digest = certificate.output().digest();
    return {};
  };
  return *run_in_process(get_test_model(), problem, {}, options);
}

pb::Problem add_initial_state(pb::Problem problem, const pb::Blob& state) {
  pb::ModelInput& input = *problem.mutable_model()->add_inputs();
  input.set_name(kInitialStateInputName);
  input.add_shape(state.size_bytes() / int64_t{sizeof(double)});
  *input.mutable_blob() = state;
  return problem;
}

// Returns the provisional problem, which has no task results. The started one has the results of
// `problem`, and the predecessor's final state as an input that the cluster has to replicate.
const pb::Problem& add_continuation(ReferenceSet& references, const ReferenceRun& predecessor,
                                    const pb::Problem& problem) {
  pb::Blob placeholder;
  placeholder.set_digest(predecessor.get_problem_digest());
  placeholder.set_size_bytes(sizeof(double));
  const pb::Problem& provisional_problem =
      references.add_reference(add_initial_state(problem, placeholder), {}).get_problem();
  if (!predecessor.has_failure()) {
    const pb::Problem started_problem =
        add_initial_state(problem, predecessor.get_certificates().back().output());
    references.add_reference(started_problem, references.get_reference(problem).get_run());
    references.add_continuation(provisional_problem, started_problem);
  }
  return provisional_problem;
}

}  // namespace

const pb::Problem& add_test_problem(ReferenceSet& references, const TestProblemOptions& options,
                                    bool has_input, int max_tile_count) {
  // This default, when it is explicit, keeps a small problem from falling back to a simpler method.
  TestProblemOptions explicit_options = options;
  if (options.scheme_options.empty()) {
    explicit_options.scheme_options = {make_boolean_parameter("adaptive_window", true)};
  }
  pb::Problem problem = make_test_problem(explicit_options);
  // Without a [scheme] table, the problem stands for one of the built-in model, which has no
  // probes.
  if (options.scheme_options.empty()) problem.mutable_scheme()->clear_probes_growth_bound();
  InProcessRun run = run_and_compare_with_serial(problem);
  problem.set_max_tile_count(max_tile_count);
  if (max_tile_count > 0) {
    problem.add_split_solver_indexes(problem.scheme().coarse_solver_index());
  }
  if (has_input) {
    const std::array values{options.tolerance, 1.0 * options.slice_count};
    pb::ModelInput& input = *problem.mutable_model()->add_inputs();
    input.set_name("forcing");
    input.add_shape(values.size());
    input.mutable_blob()->set_digest(compute_digest(std::span<const double>(values)));
    input.mutable_blob()->set_size_bytes(sizeof(values));
  }
  return references.add_reference(problem, std::move(run)).get_problem();
}

pb::Job make_job(const pb::Problem& problem, Duration solve_duration) {
  pb::Job job;
  *job.mutable_problem() = problem;
  job.set_name("simulated");
  job.set_owner("analyst");
  job.set_step_cost_us(static_cast<double>(solve_duration.count()) * problem.slice_count() /
                       static_cast<double>(problem.step_count()));
  return job;
}

const ProblemCatalog& get_problem_catalog() {
  static const ProblemCatalog kCatalog = [] {
    ProblemCatalog catalog;
    Random random(1);
    while (catalog.problems.size() < kCatalogSize) {
      TestProblemOptions options = draw_catalog_entry(random, catalog.problems.size());
      options.has_output = catalog.problems.size() % 3 == 0;
      const int max_tile_count = catalog.problems.size() % 2 == 0 ? 0 : 8;
      catalog.problems.push_back(
          &add_test_problem(catalog.references, options, random.draw_boolean(0.3), max_tile_count));
    }
    for (const pb::Problem* problem : catalog.problems) {
      const ReferenceRun& predecessor = catalog.references.get_reference(*problem);
      catalog.continuations[predecessor.get_problem_digest()] = &add_continuation(
          catalog.references, predecessor, *random.draw_element(catalog.problems));
    }
    return catalog;
  }();
  return kCatalog;
}

}  // namespace parareal::simulator
