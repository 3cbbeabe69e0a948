#include "cli/jobs/perturbation.h"

#include <algorithm>
#include <random>

#include "job/job_json.h"
#include "scheme/output/region.h"

namespace parareal::cli {
namespace {

// Takes a copy of the job, because create_model completes it.
Result<std::vector<double>> compute_perturbed_state(const Perturbation& perturbation,
                                                    LoadedJob job) {
  const Result<std::unique_ptr<ModelInstance>> model = create_model(job);
  RETURN_IF_ERROR(model);
  std::vector<double> state((*model)->get_info().value_count);
  const Result<void> written = (*model)->write_initial_state(state);
  if (!written) return job.attribute_error(written.error());
  const Result<std::vector<ModelField>> fields = (*model)->describe_fields();
  if (!fields) return job.attribute_error(fields.error());

  // The C++ standard specifies the output of seed_seq and mt19937_64, but not of its distributions.
  std::seed_seq seeds{perturbation.seed, perturbation.realization_index};
  std::mt19937_64 generator(seeds);
  int64_t offset = 0;
  for (const ModelField& variable : *fields) {
    if (variable.role != PARAREAL_FIELD_STATE) continue;
    const auto mask = std::ranges::find_if(*fields, [&](const ModelField& field) {
      return field.role == PARAREAL_FIELD_MASK && find_state_field(*fields, field) == &variable;
    });
    const int64_t value_count = variable.count_values();
    for (int64_t index = 0; index < value_count; ++index) {
      const double noise = static_cast<double>(generator() >> 11) * 0x1p-52 - 1;
      const bool is_defined = mask == fields->end() || mask->values[index] != 0;
      if (is_defined) state[offset + index] += perturbation.amplitude * noise;
    }
    offset += value_count;
  }
  return state;
}

// A model may derive its range from the initial state, so `job` is the perturbed one.
Result<void> check_value_range(ValueRange state_range, double amplitude, LoadedJob job) {
  const Result<std::unique_ptr<ModelInstance>> model = create_model(job);
  RETURN_IF_ERROR(model);
  const double minimum = (*model)->get_value_range().minimum + job.get_problem().tolerance();
  const double maximum = (*model)->get_value_range().maximum - job.get_problem().tolerance();
  if (state_range.minimum >= minimum && state_range.maximum <= maximum) return {};
  return job.attribute_error(
      make_error(ErrorCode::kInvalidArgument,
                 "ensemble.perturbation.amplitude={} gives initial values from {:g} to {:g}; "
                 "expected values in the model's range from {:g} to {:g}",
                 amplitude, state_range.minimum, state_range.maximum, minimum, maximum));
}

}  // namespace

Result<void> perturb_initial_state(const Perturbation& perturbation, LoadedJob& job) {
  if (!is_model_installed(job)) {
    return job.attribute_error(make_error(
        ErrorCode::kInvalidArgument,
        "model.name=\"{}\" is not installed on this host; ensemble.perturbation requires it to "
        "compute the initial state",
        job.get_problem().model().name()));
  }
  Result<std::vector<double>> state = compute_perturbed_state(perturbation, job);
  RETURN_IF_ERROR(state);
  const auto [minimum, maximum] = std::ranges::minmax(*state);
  const std::vector<int64_t> shape{std::ssize(*state)};
  nlohmann::json document = format_job(job.job);
  document["model"]["inputs"][kInitialStateInputName] = job.add_array(shape, *std::move(state));
  Result<pb::Job> parsed_job = parse_job(document);
  if (!parsed_job) return job.attribute_error(parsed_job.error());
  job.job = *std::move(parsed_job);
  return check_value_range({minimum, maximum}, perturbation.amplitude, job);
}

}  // namespace parareal::cli
