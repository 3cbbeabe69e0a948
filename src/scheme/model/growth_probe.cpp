#include "scheme/model/growth_probe.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>
#include <utility>

#include "common/large_blob.h"
#include "common/resident_pages.h"
#include "scheme/certificate/certificate.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

using State = std::vector<double>;

// Of split_steps: the first three steps.
constexpr size_t kShortPartCount = 2;
// Relative to a fine solve, so that a screening adds at most 1/32 to the work ratio.
constexpr double kMaxScreeningSolveCost = 1.0 / 64;
// A stable coarse solver may exceed the fine solver's bound by a small factor.
constexpr double kSuspiciousGrowthFactor = 2;
constexpr std::array<const char*, pb::Perturbation_ARRAYSIZE> kPerturbationNames = {
    "last-bit", "uniform", "single-value", "random", "evolved"};
// Each maps a value of the start state to the sign of its perturbation.
constexpr std::array<double (*)(double), 3> kFallbackSigns = {
    [](double) { return 1.0; }, [](double) { return -1.0; },
    [](double value) { return value == 0 ? 0 : std::copysign(1.0, -value); }};

double compute_norm(const pb::Problem& problem, std::span<const double> state) {
  double norm = 0;
  for (const VariableSpan& variable : list_variable_spans(problem, std::ssize(state))) {
    const double magnitude = compute_max_magnitude(variable.select_values(state));
    if (std::isnan(magnitude)) return magnitude;
    norm = std::max(norm, magnitude / variable.scale);
  }
  return norm;
}

double choose_perturbation_size(const pb::Problem& problem, int slice_index, double magnitude) {
  // A sequential run probes for its inherited error. Its own tolerance may be 0, and the rounding
  // bound would hide the growth of so small a perturbation.
  constexpr double kRoundingFactor = 256;
  const bool is_sequential =
      problem.scheme().probes_growth_bound() && problem.scheme().coarse_solver_index() < 0;
  const double min_size =
      is_sequential ? kRoundingFactor * get_growth_bound(problem, slice_index).rounding_bound : 0;
  // The rounding bound may be infinite, or so large that the model would overflow.
  const double max_size = 1e-3 * std::max(magnitude, 1.0);
  return std::max({problem.tolerance(), 1e-9 * magnitude, std::min(min_size, max_size), 1e-30});
}

void record_model_error(GrowthProbeResult& result, const auto& outcome) {
  if (!outcome && result.model_status) result.model_status = outcome.error();
}

std::optional<int> choose_screening_solver(ModelInstance& model, StepRange steps,
                                           GrowthProbeResult& result) {
  std::optional<int> solver_index;
  double max_work = kMaxScreeningSolveCost * static_cast<double>(steps.step_count);
  for (int index = 0; index < model.get_coarse_solver_count(); ++index) {
    const auto estimate = model.estimate_coarse(index, steps.first_step_index, steps.step_count);
    record_model_error(result, estimate);
    if (!estimate || estimate->work > max_work) continue;
    solver_index = index;
    max_work = estimate->work;
  }
  return solver_index;
}

Result<State> solve_coarse(ModelInstance& model, int solver_index, StepRange steps,
                           Result<State> state, double& total_work) {
  const bool is_reduced = model.get_reduced_value_count(solver_index) > 0;
  if (is_reduced) state = model.restrict_state(solver_index, *state);
  RETURN_IF_ERROR(state);
  const Result<double> work =
      model.advance_coarse(solver_index, *state, steps.first_step_index, steps.step_count);
  RETURN_IF_ERROR(work);
  total_work += *work;
  if (is_reduced) return model.prolong_state(solver_index, *state);
  return state;
}

// Holds two large states at a time: a perturbed one and its reference.
class GrowthProbe {
 public:
  GrowthProbe(ModelInstance& model, const pb::Problem& problem, int slice_index,
              std::span<const double> start_state,
              std::span<const pb::Perturbation> long_perturbations)
      : model_(model),
        problem_(problem),
        slice_index_(slice_index),
        start_state_(start_state),
        long_perturbations_(long_perturbations),
        bound_(get_growth_bound(problem, slice_index)),
        parts_(split_steps(get_step_range(problem, slice_index))),
        magnitude_(compute_norm(problem, start_state)),
        size_(choose_perturbation_size(problem, slice_index, magnitude_)) {}

  GrowthProbeResult run_perturbations() {
    try_perturbation(pb::PERTURBATION_LAST_BIT, 0x1p-52 * magnitude_);
    result_.max_growth = 0;  // Rounding dominates that solve.
    try_perturbation(pb::PERTURBATION_UNIFORM, size_);
    try_perturbation(pb::PERTURBATION_SINGLE_VALUE, size_);
    // The evolved difference approaches the fastest-growing direction.
    evolved_direction_ = try_perturbation(pb::PERTURBATION_RANDOM, size_);
    try_perturbation(pb::PERTURBATION_EVOLVED, size_);
    return result_;
  }

 private:
  State make_direction(pb::Perturbation perturbation) {
    if (perturbation == pb::PERTURBATION_EVOLVED) return take_evolved_direction();
    const size_t count = start_state_.size();
    std::mt19937_64 engine(slice_index_);
    State direction(count);
    if (perturbation == pb::PERTURBATION_SINGLE_VALUE) {
      engine.discard(count);
      direction[engine() % count] = -1;
      return direction;
    }
    auto value = direction.begin();
    for (const VariableSpan& variable : list_variable_spans(problem_, std::ssize(direction)))
      value = std::fill_n(value, variable.value_count, variable.scale);
    if (perturbation == pb::PERTURBATION_UNIFORM) return direction;
    for (double& sign : direction) sign *= engine() % 2 == 0 ? 1 : -1;
    return direction;
  }

  // A large direction is not kept for the fallbacks, but solved again without counting.
  State take_evolved_direction() {
    if (!is_state_large_) return evolved_direction_;
    if (!evolved_direction_.empty()) return std::exchange(evolved_direction_, {});
    const GrowthProbeResult result = result_;
    State direction = try_perturbation(pb::PERTURBATION_RANDOM, size_);
    result_ = result;
    return direction;
  }

  // A model may reject a perturbed state, such as one with a negative mass. The perturbation is
  // then repeated with all signs positive, all negative, and all toward zero. Returns as
  // solve_perturbed, or zeros if the model rejects each of them.
  State try_perturbation(pb::Perturbation perturbation, double size) {
    Result<State> difference = solve_perturbed(perturbation, make_direction(perturbation), size);
    record_model_error(result_, difference);
    for (const auto get_sign : kFallbackSigns) {
      if (difference) break;
      State direction = make_direction(perturbation);
      bool has_changed = false;
      visit_value_ranges(direction.size(), [&](size_t first_index, size_t count) {
        for (size_t index = first_index; index < first_index + count; ++index) {
          const double value = std::abs(direction[index]) * get_sign(start_state_[index]);
          has_changed |= std::exchange(direction[index], value) != value;
        }
      });
      if (has_changed) difference = solve_perturbed(perturbation, std::move(direction), size);
    }
    return difference ? *std::move(difference) : State(start_state_.size());
  }

  // Adds the direction in `state`, scaled to the norm `size`, to the start state. Returns the
  // difference after the last step.
  Result<State> solve_perturbed(pb::Perturbation perturbation, State state, double size) {
    const double norm = compute_norm(problem_, state);
    if (norm == 0) return state;
    visit_value_ranges(state.size(), [&](size_t first_index, size_t count) {
      for (size_t index = first_index; index < first_index + count; ++index)
        state[index] = start_state_[index] + size * (state[index] / norm);
    });
    clamp_state(state, model_.get_value_range());
    const double start_distance = compute_weighted_distance(problem_, state, start_state_);
    if (start_distance == 0) return State(state.size());
    const size_t part_count = std::ranges::count(long_perturbations_, perturbation) > 0
                                  ? parts_.size()
                                  : std::min(kShortPartCount, parts_.size());
    State large_reference = is_state_large_ ? copy_to_vector(start_state_) : State();
    const auto get_reference = [&](size_t part_index) -> const State& {
      return is_state_large_ ? large_reference : references_[part_index];
    };
    for (size_t index = 0; index < part_count; ++index) {
      RETURN_IF_ERROR(is_state_large_ ? advance_large_reference(large_reference, index)
                                      : extend_references(index + 1));
      RETURN_IF_ERROR(advance_state(state, parts_[index]));
      record_distance(perturbation, start_distance,
                      compute_weighted_distance(problem_, state, get_reference(index)),
                      parts_[index]);
    }
    std::ranges::transform(state, get_reference(part_count - 1), state.begin(), std::minus<>());
    return state;
  }

  Result<void> extend_references(size_t part_count) {
    while (references_.size() < part_count) {
      State state = copy_to_vector(references_.empty() ? start_state_ : references_.back());
      RETURN_IF_ERROR(advance_state(state, parts_[references_.size()]));
      references_.push_back(std::move(state));
    }
    return {};
  }

  // A repeated part, of the slice's first three steps in a run, is not counted: the result must be
  // that of extend_references, with which earlier releases have logged it.
  Result<void> advance_large_reference(State& reference, size_t part_index) {
    const StepRange steps = parts_[part_index];
    if (part_index < counted_part_count_)
      return model_.advance_fine_checked(reference, steps.first_step_index, steps.step_count);
    RETURN_IF_ERROR(advance_state(reference, steps));
    ++counted_part_count_;
    return {};
  }

  Result<void> advance_state(State& state, StepRange steps) {
    result_.work += static_cast<double>(steps.step_count);
    return model_.advance_fine_checked(state, steps.first_step_index, steps.step_count);
  }

  void record_distance(pb::Perturbation perturbation, double start_distance, double distance,
                       StepRange part) {
    result_.max_growth = std::max(result_.max_growth, distance / start_distance);
    if (result_.violation ||
        !contradicts_growth_bound(bound_, compute_jump(start_distance), distance)) {
      return;
    }
    result_.violation = fmt::format(
        "a {} perturbation of d={:.6g} in slice {} grew to {:.6g} by step {}; expected at most "
        "L * d + r with L={:.6g} and r={:.3g}",
        kPerturbationNames[perturbation], start_distance, slice_index_, distance,
        part.first_step_index + part.step_count, bound_.lipschitz_bound, bound_.rounding_bound);
  }

  ModelInstance& model_;
  const pb::Problem& problem_;
  int slice_index_;
  std::span<const double> start_state_;
  std::span<const pb::Perturbation> long_perturbations_;
  GrowthBound bound_;
  std::vector<StepRange> parts_;
  double magnitude_;
  double size_;
  const bool is_state_large_ = is_large_blob(std::ssize(std::as_bytes(start_state_)));
  std::vector<State> references_;  // The unperturbed state after each part, unless it is large.
  size_t counted_part_count_ = 0;  // Of a large reference.
  State evolved_direction_;
  GrowthProbeResult result_;
};

}  // namespace

GrowthProbeResult probe_growth(ModelInstance& model, const pb::Problem& problem, int slice_index,
                               std::span<const double> start_state,
                               const std::vector<pb::Perturbation>& long_perturbations) {
  return GrowthProbe(model, problem, slice_index, start_state, long_perturbations)
      .run_perturbations();
}

GrowthProbeResult screen_growth(ModelInstance& model, const pb::Problem& problem, int slice_index,
                                std::span<const double> start_state) {
  GrowthProbeResult result;
  const StepRange steps = get_step_range(problem, slice_index);
  const std::optional<int> solver_index = choose_screening_solver(model, steps, result);
  if (!solver_index) return result;
  const double size =
      choose_perturbation_size(problem, slice_index, compute_norm(problem, start_state));
  std::mt19937_64 engine(slice_index);
  State state = copy_to_vector(start_state);
  auto value = state.begin();
  // The sum of a uniform and a random perturbation.
  for (const VariableSpan& variable : list_variable_spans(problem, std::ssize(state))) {
    for (int64_t index = 0; index < variable.value_count; ++index)
      *value++ += size * variable.scale * (engine() % 2 == 0 ? 1 : 0.5);
  }
  clamp_state(state, model.get_value_range());
  const double jump = compute_jump(compute_weighted_distance(problem, state, start_state));
  const Result<State> reference =
      solve_coarse(model, *solver_index, steps, copy_to_vector(start_state), result.work);
  record_model_error(result, reference);
  if (!reference) return result;
  const Result<State> output =
      solve_coarse(model, *solver_index, steps, std::move(state), result.work);
  record_model_error(result, output);
  if (output && contradicts_growth_bound(get_growth_bound(problem, slice_index), jump,
                                         compute_weighted_distance(problem, *output, *reference) /
                                             kSuspiciousGrowthFactor)) {
    result.violation = "the coarse solver magnifies a perturbation";
  }
  return result;
}

std::vector<StepRange> split_steps(StepRange steps) {
  std::vector<StepRange> parts;
  int64_t offset = 0;
  for (const int64_t end : std::set<int64_t>{1, 3, steps.step_count / 3, steps.step_count}) {
    if (end <= offset || end > steps.step_count) continue;
    parts.push_back({steps.first_step_index + offset, end - offset});
    offset = end;
  }
  return parts;
}

}  // namespace parareal
