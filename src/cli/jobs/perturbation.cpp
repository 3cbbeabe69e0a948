#include "cli/jobs/perturbation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>

#include "cli/jobs/job_description.h"
#include "job/initial_error.h"
#include "job/job_json.h"
#include "scheme/output/region.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"

namespace parareal::cli {
namespace {

// A number has one unit, so it cannot be the amplitude of variables in other or unknown units.
Result<void> check_variables(const Perturbation& perturbation,
                             std::span<const ModelField> variables) {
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

// One for each value of the state: 0 where it is masked, or its variable is not perturbed.
Result<std::vector<double>> list_amplitudes(const Perturbation& perturbation,
                                            std::span<const ModelField> fields) {
  const std::span variables =
      fields.first(std::ranges::count(fields, PARAREAL_FIELD_STATE, &ModelField::role));
  RETURN_IF_ERROR(check_variables(perturbation, variables));
  std::vector<double> amplitudes;
  for (const ModelField& variable : variables) {
    const auto entry = perturbation.variable_amplitudes.find(variable.name);
    const double amplitude =
        entry == perturbation.variable_amplitudes.end() ? perturbation.amplitude : entry->second;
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

// The serial solve gets the same noise, but its sums may round the other way.
void widen_inherited_bound(const pb::Problem& problem, std::span<const double> state,
                           pb::Job& job) {
  const double bound = job.inherited_error_bound();
  if (bound == 0) {
    // The perturbed state is exact if the unperturbed one is.
    if (problem.first_step_index() > 0 && require_inherited_error_bound(job))
      job.set_inherited_error_bound(0);
    return;
  }
  using Limits = std::numeric_limits<double>;
  const double norm = compute_weighted_distance(problem, state, std::vector<double>(state.size()));
  job.set_inherited_error_bound(
      std::min(Limits::max(), bound + 4 * Limits::epsilon() * (norm + bound)));
}

// A model may derive its range from the initial state, so `job` is the perturbed one.
Result<void> check_value_range(std::span<const ValueRange> variable_ranges,
                               const Perturbation& perturbation, LoadedJob job) {
  const Result<ModelDescription> model = describe_model(job);
  RETURN_IF_ERROR(model);
  const ValueRange model_range = model->value_range;
  const std::vector<VariableSpan> variables = list_variable_spans(
      job.get_problem(), job.get_problem().state_size_bytes() / int64_t{sizeof(double)});
  for (size_t index = 0; index < variables.size(); ++index) {
    const double margin = job.get_problem().tolerance() * variables[index].scale;
    const auto [minimum, maximum] = variable_ranges[index];
    if (minimum - margin >= model_range.minimum && maximum + margin <= model_range.maximum)
      continue;
    return job.attribute_error(
        make_error(ErrorCode::kInvalidArgument,
                   "ensemble.perturbation.amplitude={} gives initial values from {:g} to {:g}; "
                   "expected values in the model's range from {:g} to {:g}",
                   perturbation.amplitude > 0 ? fmt::format("{}", perturbation.amplitude)
                                              : fmt::format("{}", perturbation.variable_amplitudes),
                   minimum, maximum, model_range.minimum + margin, model_range.maximum - margin));
  }
  return {};
}

}  // namespace

Result<void> StatePerturber::perturb_initial_state(const Perturbation& perturbation,
                                                   LoadedJob& job) {
  const Result<UnperturbedState> unperturbed = load_unperturbed_state(perturbation, job);
  RETURN_IF_ERROR(unperturbed);
  job.compute_initial_state = [perturbation, values = unperturbed->values,
                               amplitudes = unperturbed->amplitudes] {
    return add_noise(perturbation, *amplitudes, *values);
  };
  std::vector<double> state = job.compute_initial_state();
  widen_inherited_bound(unperturbed->problem, state, job.job);
  std::vector<ValueRange> variable_ranges;
  for (const VariableSpan& variable :
       list_variable_spans(unperturbed->problem, std::ssize(state))) {
    const auto [minimum, maximum] = std::ranges::minmax(variable.select_values(state));
    variable_ranges.push_back({minimum, maximum});
  }
  const std::vector<int64_t> shape{std::ssize(state)};
  nlohmann::json document = format_job(job.job);
  document["model"]["inputs"][kInitialStateInputName] =
      LoadedJob().add_array(shape, std::move(state));
  Result<pb::Job> parsed_job = parse_job(document);
  if (!parsed_job) return job.attribute_error(parsed_job.error());
  *parsed_job->mutable_input_report() = job.job.input_report();
  job.job = *std::move(parsed_job);
  return check_value_range(variable_ranges, perturbation, job);
}

// Takes a copy of the job, because describe_model completes it.
Result<StatePerturber::UnperturbedState> StatePerturber::load_unperturbed_state(
    const Perturbation& perturbation, LoadedJob job) {
  const Digest digest = compute_problem_digest(job.get_problem());
  if (const std::lock_guard lock(mutex_); states_.contains(digest)) return states_.at(digest);
  Result<ModelDescription> model = describe_model(job, /*includes_initial_state=*/true);
  RETURN_IF_ERROR(model);
  Result<std::vector<double>> amplitudes = list_amplitudes(perturbation, model->fields);
  if (!amplitudes) return job.attribute_error(amplitudes.error());
  const UnperturbedState state{share_array(std::move(model->initial_state)),
                               share_array(*std::move(amplitudes)), job.get_problem()};
  const std::lock_guard lock(mutex_);
  return states_[digest] = state;
}

std::shared_ptr<const std::vector<double>> StatePerturber::share_array(std::vector<double> values) {
  const Digest digest = compute_digest(values);
  const auto array = std::make_shared<const std::vector<double>>(std::move(values));
  const std::lock_guard lock(mutex_);
  return arrays_.try_emplace(digest, array).first->second;
}

}  // namespace parareal::cli
