#include "scheme/model/state_perturbation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <random>

#include "scheme/output/region.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

// A number has one unit, so it cannot be the amplitude of variables in other or unknown units.
Result<void> check_variables(const Perturbation& perturbation,
                             std::span<const ModelField> state_fields) {
  std::vector<ModelField> variables;
  for (const ModelField& field : state_fields) {
    if (!field.is_derived) {
      variables.push_back(field);
    } else if (perturbation.variable_amplitudes.contains(field.name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ensemble.perturbation.amplitude.{} names a derived variable, whose noise "
                        "would have no effect; expected a variable that the solver reads",
                        field.name);
    }
  }
  std::vector<std::string> descriptions;
  bool has_one_unit = true;
  for (const ModelField& variable : variables) {
    descriptions.push_back(fmt::format("{} (units={:?})", variable.name, variable.units));
    has_one_unit &= variable.units == variables.front().units && !variable.units.empty();
  }
  if (perturbation.amplitude > 0 && variables.size() > 1 && !has_one_unit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ensemble.perturbation.amplitude={0} would apply to the variables {1}, which "
                      "have no common units; expected a table of the variables to perturb, such as "
                      "amplitude = {{ {2} = {0} }}",
                      perturbation.amplitude, fmt::join(descriptions, ", "),
                      variables.front().name);
  }
  for (const auto& [name, amplitude] : perturbation.variable_amplitudes) {
    if (std::ranges::count(variables, name, &ModelField::name) > 0) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "unknown key ensemble.perturbation.amplitude.{}; expected one of the variables {}", name,
        fmt::join(descriptions, ", "));
  }
  return {};
}

}  // namespace

pb::StatePerturbation encode_perturbation(const Perturbation& perturbation) {
  pb::StatePerturbation message;
  message.set_amplitude(perturbation.amplitude);
  for (const auto& [name, amplitude] : perturbation.variable_amplitudes) {
    pb::StatePerturbation::VariableAmplitude& entry = *message.add_variable_amplitudes();
    entry.set_name(name);
    entry.set_amplitude(amplitude);
  }
  message.set_seed(perturbation.seed);
  message.set_realization_index(perturbation.realization_index);
  return message;
}

Perturbation decode_perturbation(const pb::StatePerturbation& message) {
  Perturbation perturbation{message.amplitude(), {}, message.seed(), message.realization_index()};
  for (const auto& entry : message.variable_amplitudes())
    perturbation.variable_amplitudes[entry.name()] = entry.amplitude();
  return perturbation;
}

Result<std::vector<double>> list_amplitudes(const Perturbation& perturbation,
                                            std::span<const ModelField> fields) {
  const std::span variables =
      fields.first(std::ranges::count(fields, PARAREAL_FIELD_STATE, &ModelField::role));
  RETURN_IF_ERROR(check_variables(perturbation, variables));
  std::vector<double> amplitudes;
  for (const ModelField& variable : variables) {
    const auto entry = perturbation.variable_amplitudes.find(variable.name);
    const double default_amplitude = variable.is_derived ? 0 : perturbation.amplitude;
    const double amplitude =
        entry == perturbation.variable_amplitudes.end() ? default_amplitude : entry->second;
    const auto mask = std::ranges::find_if(fields, [&](const ModelField& field) {
      return field.role == PARAREAL_FIELD_MASK && find_state_field(fields, field) == &variable;
    });
    const int64_t value_count = variable.count_values();
    for (int64_t index = 0; index < value_count; ++index) {
      amplitudes.push_back(mask == fields.end() || mask->values[index] != 0 ? amplitude : 0);
    }
  }
  return amplitudes;
}

std::vector<double> add_noise(const Perturbation& perturbation, std::span<const double> amplitudes,
                              std::vector<double> state) {
  // The C++ standard specifies the output of seed_seq and mt19937_64, but not of its distributions.
  std::seed_seq seeds{perturbation.seed, perturbation.realization_index};
  std::mt19937_64 generator(seeds);
  for (size_t index = 0; index < state.size(); ++index) {
    const double noise = static_cast<double>(generator() >> 11) * 0x1p-52 - 1;
    if (amplitudes[index] != 0) state[index] += amplitudes[index] * noise;
  }
  return state;
}

pb::StateExtent measure_extent(const pb::Problem& problem, std::span<const double> state) {
  pb::StateExtent extent;
  extent.set_norm(compute_weighted_distance(problem, state, std::vector<double>(state.size())));
  for (const VariableSpan& variable : list_variable_spans(problem, std::ssize(state))) {
    const auto [minimum, maximum] = std::ranges::minmax(variable.select_values(state));
    extent.add_minimums(minimum);
    extent.add_maximums(maximum);
  }
  return extent;
}

double widen_inherited_bound(double bound, const pb::StateExtent& extent) {
  using Limits = std::numeric_limits<double>;
  if (bound == 0) return 0;
  return std::min(Limits::max(), bound + 4 * Limits::epsilon() * (extent.norm() + bound));
}

Result<void> check_perturbed_range(const Perturbation& perturbation, const pb::StateExtent& extent,
                                   const pb::Problem& problem, ValueRange model_range) {
  const std::vector<VariableSpan> variables =
      list_variable_spans(problem, problem.state_size_bytes() / int64_t{sizeof(double)});
  for (int index = 0; index < std::min<int64_t>(std::ssize(variables), extent.minimums_size());
       ++index) {
    const double margin = problem.tolerance() * variables[index].scale;
    const double minimum = extent.minimums(index);
    const double maximum = extent.maximums(index);
    if (minimum - margin >= model_range.minimum && maximum + margin <= model_range.maximum)
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "ensemble.perturbation.amplitude={} gives initial values from {:g} to {:g}; "
                      "expected values in the model's range from {:g} to {:g}",
                      perturbation.amplitude > 0
                          ? fmt::format("{}", perturbation.amplitude)
                          : fmt::format("{}", perturbation.variable_amplitudes),
                      minimum, maximum, model_range.minimum + margin, model_range.maximum - margin);
  }
  return {};
}

}  // namespace parareal
