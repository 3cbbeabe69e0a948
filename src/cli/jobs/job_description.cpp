#include "cli/jobs/job_description.h"

#include <algorithm>

#include "cli/client/blob_download.h"
#include "cli/client/connection.h"
#include "cli/client/run_checks.h"
#include "cli/jobs/blob_upload.h"
#include "cli/jobs/job_model.h"
#include "job/job_json.h"
#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

Result<std::vector<double>> download_array(const ClusterClient& client, const std::string& node_url,
                                           const pb::Blob& blob) {
  std::vector<double> values(blob.size_bytes() / sizeof(double));
  RETURN_IF_ERROR(
      BlobDownload(client, "/v1", blob, make_array_writer(values)).resume_from_node(node_url));
  return values;
}

// Puts the storage nodes of the job's CPU class first, since no other gives its initial state.
Result<std::vector<std::string>> choose_describing_urls(ClusterClient& client, const LoadedJob& job,
                                                        bool includes_initial_state) {
  std::vector<std::string> urls = choose_validating_urls(client, {&job, 1});
  const std::string& cpu_class = job.get_problem().cpu_class();
  if (!includes_initial_state || cpu_class.empty()) return urls;
  const Result<json> cluster = client.call("GET", "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  for (const json& node : cluster->at("nodes")) {
    const std::string url = node.at("api_url");
    if (node.at("cpu_class") == cpu_class && node.at("alive") && node.at("role") == "storage" &&
        (job.validating_urls.empty() || std::ranges::count(job.validating_urls, url) > 0)) {
      urls.insert(urls.begin(), url);
    }
  }
  return urls;
}

Result<ModelDescription> describe_model_on_cluster(LoadedJob& job, bool includes_initial_state) {
  const Result<ClusterClient*> client = job.validating_cluster->get_client();
  RETURN_IF_ERROR(client);
  const json body{{"jobs", json::array({format_job(job.job)})}};
  ModelDescription description;
  const auto try_node = [&](const std::string& url) -> Result<void> {
    const Result<json> plan =
        post_to_node(**client, url, "/v1/plan?sample=0&job=1", body, {&job, 1});
    RETURN_IF_ERROR(plan);
    json details = plan->at("jobs").at(0).at("details");
    details["problem_sha256"] = plan->at("jobs").at(0).at("problem_sha256");
    Result<pb::Job> complete_job = parse_stored_job(details);
    RETURN_IF_ERROR(complete_job);
    Result<ModelDescription> model = decode_model_description(
        complete_job->model_description(),
        std::bind_front(download_array, std::cref(**client), url), includes_initial_state);
    RETURN_IF_ERROR(model);
    description = *std::move(model);
    job.job = *std::move(complete_job);
    return {};
  };
  const auto urls = choose_describing_urls(**client, job, includes_initial_state);
  RETURN_IF_ERROR(urls);
  const Result<void> outcome = (*client)->retry_on_nodes(try_node, *urls);
  if (!outcome) return job.attribute_error(outcome.error());
  return description;
}

Result<ModelDescription> describe_model_locally(LoadedJob& job, bool includes_initial_state,
                                                bool states_cpu_class) {
  if (includes_initial_state && states_cpu_class && !find_initial_state(job.get_problem())) {
    if (const Result<void> checked = assign_local_cpu_class(job); !checked)
      return job.attribute_error(checked.error());
  }
  const Result<std::unique_ptr<ModelInstance>> instance = create_model(job);
  RETURN_IF_ERROR(instance);
  Result<ModelDescription> model = read_model_description(**instance, includes_initial_state);
  if (!model) return job.attribute_error(model.error());
  return model;
}

}  // namespace

Result<ModelDescription> describe_model(LoadedJob& job, bool includes_initial_state) {
  const bool states_cpu_class = !job.get_problem().cpu_class().empty();
  const bool is_stored = job.job.has_model_description() && job.part_source;
  if (!is_stored && (job.validating_cluster == nullptr || has_proved_model(job.get_problem())))
    return describe_model_locally(job, includes_initial_state, states_cpu_class);
  const auto download_blob = [&](const pb::Blob& blob) {
    return job.part_source->download_blob(blob);
  };
  Result<ModelDescription> model =
      is_stored ? decode_model_description(job.job.model_description(), download_blob,
                                           includes_initial_state)
                : describe_model_on_cluster(job, includes_initial_state);
  if (!model || !includes_initial_state || !model->initial_state.empty()) return model;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    if (input.name() != kInitialStateInputName) continue;
    const auto state = job.load_input(input);
    RETURN_IF_ERROR(state);
    model->initial_state = **state;
    return model;
  }
  // The validating node did not get the model's initial state in time or at all, or has another CPU
  // class.
  return describe_model_locally(job, includes_initial_state, states_cpu_class);
}

}  // namespace parareal::cli
