#include "model_check/bound_checks.h"

#include <algorithm>

#include "scheme/certificate/certificate.h"
#include "scheme/model/growth_probe.h"
#include "scheme/problem/state_variables.h"

namespace parareal::model_check {

Finding check_value_range(const ModelInstance& model, const pb::Problem& problem,
                          std::span<const Sample> samples) {
  constexpr const char* kName = "value_range";
  const PararealModelInfo& info = model.get_info();
  if (info.minimum_value == 0 && info.maximum_value == 0) {
    return {kName, Verdict::kSkipped, "the model declares no range"};
  }
  for (const Sample& sample : samples) {
    for (const State* state : {&sample.start_state, &sample.output}) {
      for (const VariableSpan& variable : list_variable_spans(problem, info.value_count)) {
        const double tolerance = problem.tolerance() * variable.scale;
        const auto [minimum, maximum] = std::ranges::minmax(variable.select_values(*state));
        if (minimum - tolerance >= info.minimum_value &&
            maximum + tolerance <= info.maximum_value) {
          continue;
        }
        return {
            kName, Verdict::kFailed,
            fmt::format("slice {} has values from {} to {}; expected them within [{}, {}] with a "
                        "margin of tolerance={}",
                        sample.slice_index, minimum, maximum, info.minimum_value,
                        info.maximum_value, tolerance)};
      }
    }
  }
  return {kName, Verdict::kPassed,
          fmt::format("the samples lie within [{:.6g}, {:.6g}]", info.minimum_value,
                      info.maximum_value)};
}

GrowthFinding check_error_bounds(ModelInstance& model, const pb::Problem& problem,
                                 std::span<const Sample> samples) {
  constexpr const char* kName = "error_bounds";
  double max_growth = 0;
  double max_lipschitz_bound = 0;
  std::string rejection;
  for (const Sample& sample : samples) {
    const GrowthProbeResult probe = probe_growth(
        model, problem, sample.slice_index, sample.start_state,
        {pb::PERTURBATION_LAST_BIT, pb::PERTURBATION_UNIFORM, pb::PERTURBATION_SINGLE_VALUE,
         pb::PERTURBATION_RANDOM, pb::PERTURBATION_EVOLVED});
    max_growth = std::max(max_growth, probe.max_growth);
    max_lipschitz_bound = std::max(max_lipschitz_bound,
                                   get_growth_bound(problem, sample.slice_index).lipschitz_bound);
    if (const auto& violation = probe.violation) {
      return GrowthFinding{{kName, Verdict::kFailed, *violation}, max_growth};
    }
    // A run perturbs only a model with bounds, and then fails as this check does.
    if (const Result<void> validity = model.check_results(); !validity) {
      const std::string failure =
          fmt::format("slice {} fails if its start state is perturbed by up to tolerance={}: {}",
                      sample.slice_index, problem.tolerance(), validity.error().message);
      if (!problem.has_error_bounds())
        return {{kName, Verdict::kSkipped, "the model declares none; " + failure}, max_growth};
      return {
          {kName, Verdict::kFailed, failure + "; narrow the value range, or reject such a state"},
          max_growth};
    }
    if (!probe.model_status)
      rejection = "; a perturbed state was rejected: " + probe.model_status.error().message;
  }
  const std::string growth =
      fmt::format("perturbations grew at most {:.4g} times in a slice{}", max_growth, rejection);
  if (!problem.has_error_bounds()) {
    return GrowthFinding{{kName, Verdict::kSkipped, "the model declares none; " + growth},
                         max_growth};
  }
  return GrowthFinding{
      {kName, Verdict::kPassed, fmt::format("{}, with L={:.4g}", growth, max_lipschitz_bound)},
      max_growth};
}

}  // namespace parareal::model_check
