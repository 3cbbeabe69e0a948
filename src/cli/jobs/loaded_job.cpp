#include "cli/jobs/loaded_job.h"

#include <algorithm>

#include "cli/client/run_checks.h"
#include "cli/jobs/data_set_inputs.h"
#include "cli/jobs/job_model.h"
#include "cli/support/local_isolation.h"
#include "common/input_parts.h"
#include "job/job_conditions.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/problem_completion.h"

namespace parareal::cli {

namespace {

Result<void> store_input(const pb::ModelInput& input, LoadedJob& job) {
  if (input.is_series() || has_command_model(job.get_problem())) return {};
  const auto values = job.load_input(input);
  RETURN_IF_ERROR(values);
  job.arrays.emplace(input.blob().digest(), *values);
  return {};
}

PartReader make_part_reader(const LoadedJob& job) {
  return [job](const pb::InputDemand& demand, std::span<std::byte> bytes) -> Result<void> {
    if (!demand.has_awaited_part()) return {};
    const Result<std::string> blob = job.load_blob(demand.awaited_part().blob().digest());
    RETURN_IF_ERROR(blob);
    if (blob->size() != bytes.size()) {
      return make_error(ErrorCode::kInvalidArgument, "a part has size_bytes={}; expected {}",
                        blob->size(), bytes.size());
    }
    std::ranges::copy(std::as_bytes(std::span(*blob)), bytes.begin());
    return {};
  };
}

Error refuse_model_files(const LoadedJob& job, std::string_view property) {
  return job.attribute_error(make_error(
      ErrorCode::kConflict,
      "this host's files of the model {} differ from those of the run in the {}; restore "
      "them, or fetch the saved states with --raw alone",
      job.get_problem().model().name(), property));
}

Result<void> complete_job(ModelInstance& model, pb::Job& job) {
  RETURN_IF_ERROR(complete_problem(model, *job.mutable_problem()));
  Result<pb::StateDescription> description = describe_state(model);
  RETURN_IF_ERROR(description);
  *job.mutable_state_description() = *std::move(description);
  if (job.problem().model().has_bundle())
    job.mutable_problem()->mutable_model()->mutable_bundle()->set_isolation(get_local_isolation());
  return consume_job_conditions(job);
}

}  // namespace

Result<std::shared_ptr<const std::vector<double>>> LoadedJob::load_input(
    const pb::ModelInput& input) const {
  const auto entry = arrays.find(input.blob().digest());
  if (entry != arrays.end()) return entry->second;
  Result<std::vector<double>> values = compute_initial_state && !is_later_part(input.name())
                                           ? compute_initial_state()
                                           : part_source->download_blob(input.blob());
  RETURN_IF_ERROR(values);
  return std::make_shared<const std::vector<double>>(*std::move(values));
}

Result<std::string> LoadedJob::load_blob(const Digest& digest) const {
  for (const auto& [index_digest, input] : series) {
    if (index_digest == digest) return input->index;
    if (input->part_sizes_bytes.contains(digest)) return input->read_part(digest);
  }
  return make_error(ErrorCode::kNotFound, "no series of the job has the blob sha256={}",
                    format_hex(digest));
}

Result<void> LoadedJob::load_all_inputs() {
  for (const pb::ModelInput& input : get_problem().model().inputs()) {
    RETURN_IF_ERROR(store_input(input, *this));
  }
  return {};
}

InputValues LoadedJob::get_inputs() const {
  std::vector<std::span<const double>> inputs;
  for (const pb::ModelInput& input : get_problem().model().inputs()) {
    inputs.emplace_back();
    if (!input.is_series()) inputs.back() = *arrays.at(input.blob().digest());
  }
  return {inputs, make_part_reader(*this)};
}

nlohmann::json LoadedJob::add_array(const std::vector<int64_t>& shape, std::vector<double> values) {
  const Digest digest = compute_digest(values);
  arrays[digest] = std::make_shared<const std::vector<double>>(std::move(values));
  return {{"shape", shape}, {"sha256", format_hex(digest)}};
}

Error LoadedJob::attribute_error(const Error& error) const {
  return make_error(error.code, "{}: {}", source, error.message);
}

Result<LoadedJob> download_job(const RemoteRun& run, const nlohmann::json& status) {
  Result<pb::Job> job = parse_stored_job(status);
  RETURN_IF_ERROR(job);
  LoadedJob loaded{"run " + run.get_id(), *std::move(job), {}, {}};
  loaded.part_source = run;
  RETURN_IF_ERROR(download_series_indexes(run, loaded));
  for (const pb::ModelInput& input : loaded.get_problem().model().inputs()) {
    if (!is_later_part(input.name())) RETURN_IF_ERROR(store_input(input, loaded));
  }
  return loaded;
}

bool can_validate_locally(const LoadedJob& job) {
  return has_proved_model(job.get_problem()) ||
         (job.validating_cluster == nullptr && !lacks_placeholder(job.job));
}

Result<std::unique_ptr<ModelInstance>> create_model(LoadedJob& job) {
  const Result<const PararealModel*> model = load_job_model(job);
  if (!model) return job.attribute_error(model.error());
  std::vector<std::span<const double>> inputs;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    std::span<const double>& values = inputs.emplace_back();
    if (input.is_series() || is_later_part(input.name())) continue;
    RETURN_IF_ERROR(store_input(input, job));
    values = *job.arrays.at(input.blob().digest());
  }
  const auto read_input = [job](int input_index, std::span<double> values) -> Result<void> {
    const auto array = job.load_input(job.get_problem().model().inputs(input_index));
    RETURN_IF_ERROR(array);
    if ((*array)->size() != values.size()) {
      return make_error(ErrorCode::kInvalidArgument, "it has {} values; expected {} from its shape",
                        (*array)->size(), values.size());
    }
    std::ranges::copy(**array, values.begin());
    return {};
  };
  Result<std::unique_ptr<ModelInstance>> instance = ModelInstance::create(
      **model, job.get_problem(), {inputs, make_part_reader(job)}, read_input);
  if (!instance) return job.attribute_error(instance.error());
  if (job.get_problem().has_scheme()) {
    const int64_t size_bytes = (*instance)->get_info().value_count * int64_t{sizeof(double)};
    if (size_bytes == job.get_problem().state_size_bytes()) return instance;
    return refuse_model_files(job, "size of the state");
  }
  const Result<void> completed = complete_job(**instance, job.job);
  if (!completed) return job.attribute_error(completed.error());
  return instance;
}

Result<std::vector<ModelField>> describe_checked_fields(const LoadedJob& job,
                                                        const ModelDescription& model) {
  if (const char* property = find_label_difference(
          get_state_description(job.job), describe_state(model.fields, model.step_duration_s))) {
    return refuse_model_files(job, property);
  }
  return model.fields;
}

}  // namespace parareal::cli
