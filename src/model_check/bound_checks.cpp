#include "model_check/bound_checks.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <random>
#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::model_check {
namespace {

double get_magnitude(const State& state) {
  const auto [minimum, maximum] = std::ranges::minmax(state);
  return std::max(-minimum, maximum);
}

// Runs perturbed solves of one sample.
class GrowthProbe {
 public:
  GrowthProbe(ModelInstance& model, const pb::Problem& problem, const Sample& sample)
      : model_(model),
        sample_(sample),
        bound_(get_growth_bound(problem, sample.slice_index)),
        parts_(split_steps(sample.steps)),
        magnitude_(get_magnitude(sample.start_state)),
        size_(std::max({problem.tolerance(), 1e-9 * magnitude_, 1e-30})) {}

  Result<void> run_perturbations() {
    for (const StepRange& part : parts_) {
      Result<State> state =
          solve_fine(model_, references_.empty() ? sample_.start_state : references_.back(), part);
      RETURN_IF_ERROR(state);
      references_.push_back(*std::move(state));
    }
    const size_t count = sample_.start_state.size();
    std::mt19937_64 engine(sample_.slice_index);
    State signs(count), impulse(count);
    for (double& sign : signs) sign = engine() % 2 == 0 ? 1 : -1;
    impulse[engine() % count] = -1;
    RETURN_IF_ERROR(solve_perturbed("last-bit", signs, 0x1p-52 * magnitude_));
    max_growth_ = 0;  // Rounding dominates that solve.
    RETURN_IF_ERROR(solve_perturbed("uniform", State(count, 1.0), size_));
    RETURN_IF_ERROR(solve_perturbed("single-value", impulse, size_));
    // The evolved difference approaches the fastest-growing direction.
    const Result<State> evolved = solve_perturbed("random", signs, size_);
    RETURN_IF_ERROR(evolved);
    RETURN_IF_ERROR(solve_perturbed("evolved", *evolved, size_));
    return {};
  }

  double get_max_growth() const { return max_growth_; }
  const std::optional<std::string>& get_violation() const { return violation_; }

 private:
  // Adds `direction`, scaled to the max norm `size`. Returns the difference at the slice's end.
  Result<State> solve_perturbed(const char* label, const State& direction, double size) {
    const double norm = get_magnitude(direction);
    if (norm == 0) return direction;
    Result<State> state = sample_.start_state;
    for (size_t index = 0; index < direction.size(); ++index) {
      (*state)[index] += size * (direction[index] / norm);
    }
    clamp_state(*state, model_.get_value_range());
    const double start_distance = compute_distance(*state, sample_.start_state);
    for (size_t index = 0; index < parts_.size() && start_distance > 0; ++index) {
      state = solve_fine(model_, *std::move(state), parts_[index]);
      RETURN_IF_ERROR(state);
      record_distance(label, start_distance, compute_distance(*state, references_[index]),
                      parts_[index]);
    }
    std::ranges::transform(*state, references_.back(), state->begin(), std::minus<>());
    return state;
  }

  void record_distance(const char* label, double start_distance, double distance, StepRange part) {
    max_growth_ = std::max(max_growth_, distance / start_distance);
    if (violation_ || !contradicts_growth_bound(bound_, compute_jump(start_distance), distance)) {
      return;
    }
    violation_ = fmt::format(
        "a {} perturbation of d={:.6g} in slice {} grew to {:.6g} by step {}; expected at most "
        "L * d + r with L={:.6g} and r={:.3g}",
        label, start_distance, sample_.slice_index, distance,
        part.first_step_index + part.step_count, bound_.lipschitz_bound, bound_.rounding_bound);
  }

  ModelInstance& model_;
  const Sample& sample_;
  GrowthBound bound_;
  std::vector<StepRange> parts_;
  double magnitude_;
  double size_;
  std::vector<State> references_;  // The unperturbed state after each part.
  double max_growth_ = 0;
  std::optional<std::string> violation_;
};

}  // namespace

Finding check_value_range(const ModelInstance& model, const pb::Problem& problem,
                          std::span<const Sample> samples) {
  constexpr const char* kName = "value_range";
  const PararealModelInfo& info = model.get_info();
  if (info.minimum_value == 0 && info.maximum_value == 0) {
    return {kName, Verdict::kSkipped, "the model declares no range"};
  }
  const double tolerance = problem.tolerance();
  for (const Sample& sample : samples) {
    for (const State* state : {&sample.start_state, &sample.output}) {
      const auto [minimum, maximum] = std::ranges::minmax(*state);
      if (minimum - tolerance >= info.minimum_value && maximum + tolerance <= info.maximum_value) {
        continue;
      }
      return {kName, Verdict::kFailed,
              fmt::format("slice {} has values from {} to {}; expected them within [{}, {}] with a "
                          "margin of tolerance={}",
                          sample.slice_index, minimum, maximum, info.minimum_value,
                          info.maximum_value, tolerance)};
    }
  }
  return {kName, Verdict::kPassed,
          fmt::format("the samples lie within [{:.6g}, {:.6g}]", info.minimum_value,
                      info.maximum_value)};
}

Result<GrowthFinding> check_error_bounds(ModelInstance& model, const pb::Problem& problem,
                                         std::span<const Sample> samples) {
  constexpr const char* kName = "error_bounds";
  double max_growth = 0;
  double max_lipschitz_bound = 0;
  for (const Sample& sample : samples) {
    GrowthProbe probe(model, problem, sample);
    RETURN_IF_ERROR(probe.run_perturbations());
    max_growth = std::max(max_growth, probe.get_max_growth());
    max_lipschitz_bound = std::max(max_lipschitz_bound,
                                   get_growth_bound(problem, sample.slice_index).lipschitz_bound);
    if (const auto& violation = probe.get_violation()) {
      return GrowthFinding{{kName, Verdict::kFailed, *violation}, max_growth};
    }
  }
  const std::string growth =
      fmt::format("perturbations grew at most {:.4g} times in a slice", max_growth);
  if (!problem.has_error_bounds()) {
    return GrowthFinding{{kName, Verdict::kSkipped, "the model declares none; " + growth},
                         max_growth};
  }
  return GrowthFinding{
      {kName, Verdict::kPassed, fmt::format("{}, with L={:.4g}", growth, max_lipschitz_bound)},
      max_growth};
}

}  // namespace parareal::model_check
