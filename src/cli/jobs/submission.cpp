#include "cli/jobs/submission.h"

#include <random>
#include <set>

#include "cli/support/console.h"
#include "cli/support/parallel.h"
#include "job/job_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr int kSubmissionThreadCount = 8;

std::string generate_request_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

Result<void> upload_inputs(const ClusterClient& client, const std::string& node_url,
                           std::span<const LoadedJob> jobs) {
  std::set<Digest> uploaded_digests;
  for (const LoadedJob& job : jobs) {
    for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
      const Digest& digest = input.blob().digest();
      if (!uploaded_digests.insert(digest).second) continue;
      const HttpRequest request{.method = "PUT",
                                .target = "/v1/blobs/" + format_hex(digest),
                                .body = std::as_bytes(std::span(*job.arrays.at(digest))),
                                .content_type = "application/octet-stream"};
      RETURN_IF_ERROR(client.send_to_node(node_url, request));
    }
  }
  return {};
}

// The node that receives `body` must have the inputs of `jobs`.
Result<json> post_with_inputs(ClusterClient& client, const std::string& target, const json& body,
                              std::span<const LoadedJob> jobs,
                              const std::vector<std::string>& preferred_urls = {}) {
  json document;
  const auto post_to_node = [&](const std::string& node_url) -> Result<void> {
    RETURN_IF_ERROR(upload_inputs(client, node_url, jobs));
    Result<json> response = client.call_node(node_url, "POST", target, body);
    RETURN_IF_ERROR(response);
    document = *std::move(response);
    return {};
  };
  RETURN_IF_ERROR(client.retry_on_nodes(post_to_node, preferred_urls));
  return document;
}

// read_job_files has validated the other jobs.
Result<void> validate_jobs_of_remote_models(ClusterClient& client,
                                            std::span<const LoadedJob> jobs) {
  for (const LoadedJob& job : jobs) {
    if (is_model_installed(job)) continue;
    const Result<json> plan = plan_jobs(client, {&job, 1});
    if (!plan) return job.attribute_error(plan.error());
  }
  return {};
}

}  // namespace

Result<json> plan_jobs(ClusterClient& client, std::span<const LoadedJob> jobs) {
  json body;
  for (const LoadedJob& job : jobs) body["jobs"].push_back(format_job(job.job));
  return post_with_inputs(client, "/v1/plan", body, jobs);
}

Result<void> submit_jobs(ClusterClient& client, std::span<const LoadedJob> jobs,
                         std::string request_id,
                         const std::function<void(const json& status)>& on_submitted) {
  if (jobs.size() > 1) RETURN_IF_ERROR(validate_jobs_of_remote_models(client, jobs));
  if (request_id.empty()) request_id = generate_request_id();

  std::vector<json> statuses(jobs.size());
  const auto submit_job = [&](int index) -> Result<void> {
    const std::string id = index == 0 ? request_id : fmt::format("{}/{}", request_id, index);
    const json body{{"request_id", id}, {"job", format_job(jobs[index].job)}};
    // A node creates each job's model to validate it, so concurrent jobs go to different nodes.
    const std::vector<std::string>& urls = client.get_node_urls();
    Result<json> status = post_with_inputs(client, "/v1/runs", body, jobs.subspan(index, 1),
                                           {urls[index % kSubmissionThreadCount % urls.size()]});
    if (!status) return jobs[index].attribute_error(status.error());
    statuses[index] = *std::move(status);
    statuses[index]["request_id"] = id;
    return {};
  };
  Result<void> result =
      run_in_parallel(static_cast<int>(jobs.size()), kSubmissionThreadCount, submit_job);

  for (size_t index = 0; index < jobs.size(); ++index) {
    if (statuses[index].is_null()) continue;
    print_warnings(jobs[index].source, statuses[index].value("warnings", json::array()));
    on_submitted(statuses[index]);
  }
  if (!result && result.error().code == ErrorCode::kUnavailable) {
    print_note(
        fmt::format("note: to retry without duplicate runs, submit the same files with "
                    "--request-id {}",
                    request_id));
  }
  return result;
}

}  // namespace parareal::cli
