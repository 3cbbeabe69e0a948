#include "scheme/model/task_execution.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/resident_pages.h"
#include "scheme/model/growth_probe.h"
#include "scheme/model/secant_map.h"
#include "scheme/output/sampling.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

constexpr double kAlgebraPassWork = PARAREAL_ALGEBRA_PASS_WORK;

using State = std::vector<double>;

enum class Size { kFull, kReduced };

class TaskExecution {
 public:
  TaskExecution(ModelInstance& model, const pb::Problem& problem, const pb::Task& task,
                std::span<const std::span<const double>> inputs, const StepFunction& advance_fine)
      : model_(model),
        problem_(problem),
        task_(task),
        inputs_(inputs),
        advance_fine_(advance_fine ? advance_fine
                                   : std::bind_front(&ModelInstance::advance_observed, &model,
                                                     /*gang=*/nullptr)) {}

  TaskOutput run() && {
    Result<void> status = dispatch();
    output_.validity = model_.check_results();
    if (!output_.validity) status = output_.validity;
    if (!status) {
      output_.arrays.clear();
      output_.result.set_failure(status.error().message);
    }
    for (const State& array : output_.arrays) *output_.result.add_outputs() = describe_blob(array);
    return std::move(output_);
  }

 private:
  Result<void> dispatch() {
    RETURN_IF_ERROR(check_slice_index(problem_, task_));
    switch (task_.kind()) {
      case pb::TASK_KIND_INITIAL_STATE:
        return write_initial_state();
      case pb::TASK_KIND_FINE:
        return solve_fine();
      case pb::TASK_KIND_COARSE:
        return solve_coarse();
      case pb::TASK_KIND_DISTANCE:
        return measure_distance();
      case pb::TASK_KIND_CORRECTION:
        return apply_correction();
      case pb::TASK_KIND_RESTRICT:
        return restrict_input();
      case pb::TASK_KIND_REDUCED_STEP:
        return advance_reduced_state();
      case pb::TASK_KIND_REDUCED_DEFECT:
        return compute_reduced_defect();
      case pb::TASK_KIND_LIFT:
        return lift_reduced_state();
      case pb::TASK_KIND_SKETCH:
        return sketch_change();
      case pb::TASK_KIND_SECANT_STEP:
        return apply_secant_map();
      case pb::TASK_KIND_SECANT_FIT:
        return fit_secant_pair();
      case pb::TASK_KIND_PROBE:
        return run_probe();
      case pb::TASK_KIND_SAMPLE:
        return solve_sample();
      default:
        return make_error(ErrorCode::kInvalidArgument, "unknown task kind={}",
                          static_cast<int>(task_.kind()));
    }
  }

  Result<void> write_initial_state() {
    State state(get_value_count());
    RETURN_IF_ERROR(model_.write_initial_state(state));
    return add_output(std::move(state), "the initial state");
  }

  Result<void> solve_fine() {
    RETURN_IF_ERROR(check_full_inputs(1));
    RETURN_IF_ERROR(check_start_state(model_, inputs_[0]));
    const StepRange steps = get_step_range(problem_, task_.slice_index());
    State state = copy_to_vector(inputs_[0]);
    add_work(static_cast<double>(steps.step_count));
    Result<State> diagnostics =
        advance_and_sample(problem_, task_.slice_index(), state, advance_fine_);
    RETURN_IF_ERROR(diagnostics);
    RETURN_IF_ERROR(add_output(std::move(state), "the output of advance_fine"));
    if (!diagnostics->empty()) output_.arrays.push_back(*std::move(diagnostics));
    return {};
  }

  Result<void> solve_coarse() {
    RETURN_IF_ERROR(check_full_inputs(1));
    RETURN_IF_ERROR(check_solver_index());
    const bool is_reduced = get_reduced_count() > 0;
    Result<State> state = is_reduced ? restrict_state(inputs_[0]) : copy_to_vector(inputs_[0]);
    RETURN_IF_ERROR(state);
    RETURN_IF_ERROR(advance_coarse(*state));
    if (is_reduced) {
      state = prolong_state(*state);
      RETURN_IF_ERROR(state);
    }
    return add_estimate(*std::move(state), "the output of advance_coarse");
  }

  Result<void> measure_distance() {
    RETURN_IF_ERROR(check_full_inputs(2));
    add_work(kAlgebraPassWork);
    output_.result.add_scalars(compute_weighted_distance(problem_, inputs_[0], inputs_[1]));
    return {};
  }

  Result<void> apply_correction() {
    RETURN_IF_ERROR(check_full_inputs(3));
    add_work(2 * kAlgebraPassWork);  // A difference and a sum.
    State state = copy_to_vector(inputs_[0]);
    add_difference(state, inputs_[1], inputs_[2]);
    return add_estimate(std::move(state), "the corrected state");
  }

  Result<void> restrict_input() {
    RETURN_IF_ERROR(check_reduced_inputs({Size::kFull}, 1));
    Result<State> state = restrict_state(inputs_[0]);
    RETURN_IF_ERROR(state);
    return add_output(*std::move(state), "the restricted state");
  }

  Result<void> advance_reduced_state() {
    RETURN_IF_ERROR(check_reduced_inputs({Size::kReduced, Size::kReduced}, 0));
    State state = inputs_.empty() ? State(get_reduced_count()) : copy_to_vector(inputs_[0]);
    RETURN_IF_ERROR(advance_coarse(state));
    if (inputs_.size() == 2) combine_states(state, inputs_[1], std::plus<>());
    return add_output(std::move(state), "the output of advance_coarse");
  }

  Result<void> compute_reduced_defect() {
    RETURN_IF_ERROR(check_reduced_inputs({Size::kFull, Size::kFull}, 2));
    Result<State> coarse = restrict_state(inputs_[0]);
    RETURN_IF_ERROR(coarse);
    RETURN_IF_ERROR(advance_coarse(*coarse));
    Result<State> defect = restrict_state(inputs_[1]);
    RETURN_IF_ERROR(defect);
    combine_states(*defect, *coarse, std::minus<>());
    return add_output(*std::move(defect), "the reduced defect");
  }

  Result<void> lift_reduced_state() {
    RETURN_IF_ERROR(check_reduced_inputs({Size::kReduced, Size::kFull}, 1));
    const bool has_estimate = inputs_.size() == 2;
    State difference = copy_to_vector(inputs_[0]);
    if (has_estimate) {
      const Result<State> restricted = restrict_state(inputs_[1]);
      RETURN_IF_ERROR(restricted);
      combine_states(difference, *restricted, std::minus<>());
    }
    Result<State> state = prolong_state(difference);
    RETURN_IF_ERROR(state);
    if (has_estimate) combine_states(*state, inputs_[1], std::plus<>());
    return add_estimate(*std::move(state), "the lifted state");
  }

  Result<void> sketch_change() {
    RETURN_IF_ERROR(check_secant_inputs({get_value_count(), get_value_count()}));
    add_work(2 * kAlgebraPassWork);
    State sketch = compute_sketch(problem_, inputs_[0], inputs_[1]);
    RETURN_IF_ERROR(check_finite(sketch, "the sketch"));
    output_.result.add_scalars(compute_weighted_distance(problem_, inputs_[0], inputs_[1]));
    output_.result.add_scalars(
        SecantProjection(problem_, sketch, inputs_.subspan(2)).get_residual_norm());
    output_.arrays.push_back(std::move(sketch));
    return {};
  }

  Result<void> apply_secant_map() {
    RETURN_IF_ERROR(check_secant_inputs({get_sketch_length(get_value_count()), get_value_count()}));
    add_work(kAlgebraPassWork * static_cast<double>(inputs_.size() - 2));
    State state = copy_to_vector(inputs_[1]);
    SecantProjection(problem_, inputs_[0], inputs_.subspan(2)).add_response(state, 1);
    return add_estimate(std::move(state), "the predicted state");
  }

  Result<void> fit_secant_pair() {
    RETURN_IF_ERROR(check_secant_inputs(
        {get_sketch_length(get_value_count()), get_value_count(), get_value_count()}));
    add_work(kAlgebraPassWork * static_cast<double>(inputs_.size()));
    const SecantProjection projection(problem_, inputs_[0], inputs_.subspan(3));
    State error(get_value_count());
    add_difference(error, inputs_[1], inputs_[2]);
    projection.add_response(error, -1);
    RETURN_IF_ERROR(check_finite(error, "the error of the secant map"));
    const SecantFit fit = projection.fit_pair(error);
    output_.result.add_scalars(fit.error_factor);
    if (fit.pair.empty()) return {};
    return add_output(fit.pair, "the secant pair");
  }

  Result<void> run_probe() {
    RETURN_IF_ERROR(check_full_inputs(1));
    RETURN_IF_ERROR(check_start_state(model_, inputs_[0]));
    const pb::Probe& probe = task_.probe();
    std::vector<pb::Perturbation> long_perturbations;
    if (probe.has_long_perturbation()) long_perturbations.push_back(probe.long_perturbation());
    const GrowthProbeResult result =
        probe.uses_coarse_solver()
            ? screen_growth(model_, problem_, probe.slice_index(), inputs_[0])
            : probe_growth(model_, problem_, probe.slice_index(), inputs_[0], long_perturbations);
    add_work(result.work);
    output_.result.set_contradiction(result.violation.value_or(""));
    return {};
  }

  Result<void> solve_sample() {
    RETURN_IF_ERROR(check_full_inputs(1));
    const StepRange steps = get_step_range(problem_, task_.slice_index());
    const int64_t step_count =
        steps.step_count - std::clamp<int64_t>(task_.omitted_step_count(), 0, steps.step_count - 1);
    State state = copy_to_vector(inputs_[0]);
    add_work(static_cast<double>(step_count));
    RETURN_IF_ERROR(advance_fine_(state, steps.first_step_index, step_count, nullptr));
    output_.result.set_sample_digest(describe_blob(state).digest());
    return {};
  }

  void combine_states(State& state, std::span<const double> operand, auto operation) {
    add_work(kAlgebraPassWork * static_cast<double>(state.size()) /
             static_cast<double>(get_value_count()));
    visit_value_ranges(state.size(), [&](size_t first_index, size_t count) {
      const std::span range = std::span(state).subspan(first_index, count);
      std::ranges::transform(range, operand.subspan(first_index, count), range.begin(), operation);
    });
  }

  Result<State> restrict_state(std::span<const double> state) {
    add_work(kAlgebraPassWork);
    return model_.restrict_state(task_.solver_index(), state);
  }

  Result<State> prolong_state(std::span<const double> reduced_state) {
    add_work(kAlgebraPassWork);
    return model_.prolong_state(task_.solver_index(), reduced_state);
  }

  Result<void> advance_coarse(State& state) {
    const StepRange steps = get_task_steps(problem_, task_);
    const Result<double> work = model_.advance_coarse(task_.solver_index(), state,
                                                      steps.first_step_index, steps.step_count);
    RETURN_IF_ERROR(work);
    add_work(*work);
    return {};
  }

  Result<void> add_output(State state, std::string_view description) {
    RETURN_IF_ERROR(check_finite(state, description));
    output_.arrays.push_back(std::move(state));
    return {};
  }

  // An estimate of the serial state is clamped to the model's range. The serial state lies inside
  // it, so no error grows, and an overshoot does not make the next fine solve a failed value.
  Result<void> add_estimate(State state, std::string_view description) {
    RETURN_IF_ERROR(add_output(std::move(state), description));
    add_work(kAlgebraPassWork);
    clamp_state(output_.arrays.back(), model_.get_value_range());
    return {};
  }

  void add_work(double work) { output_.result.set_work(output_.result.work() + work); }

  size_t get_value_count() const { return model_.get_info().value_count; }

  size_t get_reduced_count() const { return model_.get_reduced_value_count(task_.solver_index()); }

  Result<void> check_full_inputs(size_t input_count) const {
    const auto is_full = [this](auto input) { return input.size() == get_value_count(); };
    if (inputs_.size() == input_count && std::ranges::all_of(inputs_, is_full)) return {};
    return make_error(ErrorCode::kInvalidArgument, "task kind={} expects {} inputs of {} values",
                      static_cast<int>(task_.kind()), input_count, get_value_count());
  }

  // The task's solver has a reduced state, and its inputs are the first `required_count` or more of
  // `sizes`.
  Result<void> check_reduced_inputs(std::initializer_list<Size> sizes,
                                    size_t required_count) const {
    RETURN_IF_ERROR(check_solver_index());
    const auto has_size = [this](auto input, Size size) {
      return input.size() == (size == Size::kFull ? get_value_count() : get_reduced_count());
    };
    if (get_reduced_count() > 0 && inputs_.size() >= required_count &&
        std::ranges::mismatch(inputs_, sizes, has_size).in1 == inputs_.end()) {
      return {};
    }
    return make_error(
        ErrorCode::kInvalidArgument,
        "the {} inputs of task kind={} do not fit the reduced state of solver_index={}",
        inputs_.size(), static_cast<int>(task_.kind()), task_.solver_index());
  }

  // The inputs have the lengths `leading_lengths`, and any further ones are pairs.
  Result<void> check_secant_inputs(std::initializer_list<size_t> leading_lengths) const {
    std::vector<size_t> lengths(leading_lengths);
    lengths.resize(std::max(lengths.size(), inputs_.size()), get_pair_length(get_value_count()));
    if (std::ranges::equal(inputs_, lengths, {}, &std::span<const double>::size)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} inputs of task kind={} do not fit a state of {} values",
                      inputs_.size(), static_cast<int>(task_.kind()), get_value_count());
  }

  Result<void> check_solver_index() const {
    const int solver_count = model_.get_coarse_solver_count();
    if (task_.solver_index() >= 0 && task_.solver_index() < solver_count) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "solver_index={} is invalid; the model has {} coarse solvers",
                      task_.solver_index(), solver_count);
  }

  ModelInstance& model_;
  const pb::Problem& problem_;
  const pb::Task& task_;
  std::span<const std::span<const double>> inputs_;
  const StepFunction advance_fine_;
  TaskOutput output_;
};

}  // namespace

TaskOutput execute_task(ModelInstance& model, const pb::Problem& problem, const pb::Task& task,
                        std::span<const std::span<const double>> inputs,
                        const StepFunction& advance_fine) {
  return TaskExecution(model, problem, task, inputs, advance_fine).run();
}

Result<void> check_slice_index(const pb::Problem& problem, const pb::Task& task) {
  for (const int slice_index : {task.slice_index(), task.probe().slice_index()}) {
    if (slice_index >= 0 && slice_index < problem.slice_count()) continue;
    return make_error(ErrorCode::kInvalidArgument, "slice_index={} is invalid; expected 0 to {}",
                      slice_index, problem.slice_count() - 1);
  }
  const int max_extra_count =
      task.kind() == pb::TASK_KIND_COARSE ? problem.slice_count() - 1 - task.slice_index() : 0;
  if (task.extra_slice_count() < 0 || task.extra_slice_count() > max_extra_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extra_slice_count={} is invalid; expected 0 to {}", task.extra_slice_count(),
                      max_extra_count);
  }
  return {};
}

Result<void> check_start_state(const ModelInstance& model, std::span<const double> state) {
  const ValueRange range = model.get_value_range();
  if (is_within_range(state, range)) return {};
  return make_error(
      ErrorCode::kModelFailure,
      "the start state has a value outside the model's range [{}, {}], which must "
      "contain the serial trajectory with a margin of each variable's tolerance; widen "
      "the range, or lower the job's tolerance and [tolerances]",
      range.minimum, range.maximum);
}

Result<void> check_finite(std::span<const double> state, std::string_view description) {
  if (is_within_range(state)) return {};
  return make_error(ErrorCode::kModelFailure, "{} has a non-finite value", description);
}

}  // namespace parareal
