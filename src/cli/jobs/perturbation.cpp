#include "cli/jobs/perturbation.h"

#include "cli/jobs/job_description.h"
#include "cli/jobs/model_inheritance.h"
#include "job/initial_error.h"
#include "job/job_json.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

// A model may derive its range from the initial state, so `job` is the perturbed one.
Result<void> check_value_range(const pb::StateExtent& extent, const Perturbation& perturbation,
                               LoadedJob job) {
  const Result<ModelDescription> model = describe_model(job);
  RETURN_IF_ERROR(model);
  const Result<void> checked =
      check_perturbed_range(perturbation, extent, job.get_problem(), model->value_range);
  return checked ? checked : job.attribute_error(checked.error());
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
  const pb::StateExtent extent = measure_extent(unperturbed->problem, state);
  // The perturbed state is exact if the unperturbed one is.
  if (const double bound = job.job.inherited_error_bound();
      bound != 0 ||
      (unperturbed->problem.first_step_index() > 0 && require_inherited_error_bound(job.job))) {
    job.job.set_inherited_error_bound(widen_inherited_bound(bound, extent));
  }
  const std::vector<int64_t> shape{std::ssize(state)};
  nlohmann::json document = format_job(job.job);
  document["model"]["inputs"][kInitialStateInputName] =
      LoadedJob().add_array(shape, std::move(state));
  // The unperturbed job is valid, but a model may read some keys only to compute an initial state.
  if (!has_proved_model(job.get_problem()))
    document["optional_model_keys"] = list_model_keys(format_job(job.job).at("model"));
  Result<pb::Job> parsed_job = parse_job(document);
  if (!parsed_job) return job.attribute_error(parsed_job.error());
  *parsed_job->mutable_input_report() = job.job.input_report();
  job.job = *std::move(parsed_job);
  return check_value_range(extent, perturbation, job);
}

Result<void> StatePerturber::defer_perturbation(const Perturbation& perturbation,
                                                bool checks_variables, LoadedJob& job) {
  *job.job.mutable_predecessor_perturbation() = encode_perturbation(perturbation);
  if (!checks_variables) return {};
  // `create` may need the missing state. The variables are then checked at the start.
  LoadedJob provisional_job = job;
  const Result<ModelDescription> model = describe_model(provisional_job);
  if (!model) return {};
  const Result<std::vector<double>> amplitudes = list_amplitudes(perturbation, model->fields);
  return amplitudes ? Result<void>() : job.attribute_error(amplitudes.error());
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
