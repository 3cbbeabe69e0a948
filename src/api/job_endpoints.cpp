// Submission and planning.
#include <algorithm>

#include "api/endpoints.h"
#include "api/limits.h"
#include "common/limits.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "job/scheme_json.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/scheme_description.h"

namespace parareal::api {
namespace {

using nlohmann::json;

void submit_complete_job(Service& service, const std::string& request_id,
                         const pb::ModelSpecification& submitted_model, const pb::Job& job,
                         const Responder& respond) {
  pb::ClientRequest request;
  request.mutable_submit()->set_request_id(request_id);
  *request.mutable_submit()->mutable_job() = job;
  for (const pb::ModelParameter& parameter : job.problem().model().parameters()) {
    if (std::ranges::count(submitted_model.parameters(), parameter.key(),
                           &pb::ModelParameter::key) == 0) {
      request.mutable_submit()->add_defaulted_parameter_keys(parameter.key());
    }
  }
  const auto handle_answer = [&service, job, respond](pb::ClientResponse answer) {
    pb::RunStatus& run = *answer.mutable_run();
    if (!run.has_job()) *run.mutable_job() = job;
    respond_with_run(service, run, {{"warnings", get_problem_warnings(job.problem())}}, respond);
  };
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
}

Result<std::vector<pb::Job>> parse_plan_request(const json& body) {
  JsonReader reader(body, "the request body");
  const json* documents = reader.get_value("jobs");
  if (documents == nullptr || !documents->is_array() || documents->empty() ||
      documents->size() > kMaxActiveRunCount) {
    reader.refuse_value("jobs", fmt::format("an array of 1 to {} jobs", kMaxActiveRunCount));
  }
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  std::vector<pb::Job> jobs;
  for (const json& document : *documents) {
    Result<pb::Job> job = parse_job(document);
    if (!job) return add_job_index(job.error(), jobs.size(), documents->size());
    jobs.push_back(*std::move(job));
  }
  return jobs;
}

json format_plan(std::span<const pb::Job> jobs, const WorkloadForecast& forecast) {
  const int64_t now_ms = get_unix_time_ms();
  json planned_jobs = json::array();
  double duration_s = 0;
  int64_t storage_bytes = 0;
  for (size_t index = 0; index < jobs.size(); ++index) {
    const pb::Problem& problem = jobs[index].problem();
    const RunForecast& run = forecast.additional_runs[index];
    duration_s = std::max(duration_s, run.remaining_s);
    storage_bytes += run.storage_size_bytes;
    planned_jobs.push_back({{"name", jobs[index].name()},
                            {"problem_sha256", format_hex(compute_problem_digest(problem))},
                            {"scheme", format_scheme(problem)},
                            {"work_ratio", run.work_ratio},
                            {"result_bytes", run.result_size_bytes},
                            {"storage_bytes", run.storage_size_bytes},
                            {"serial_duration_s", run.serial_s},
                            {"idle_duration_s", run.idle_remaining_s},
                            {"duration_s", run.remaining_s},
                            {"expected_finish_at_ms", add_seconds(now_ms, run.remaining_s)},
                            {"warnings", get_problem_warnings(problem)}});
  }
  return {{"jobs", std::move(planned_jobs)},
          {"duration_s", duration_s},
          {"expected_finish_at_ms", add_seconds(now_ms, duration_s)},
          {"storage_bytes", storage_bytes},
          {"free_disk_bytes", forecast.free_disk_bytes},
          {"solve_slots", forecast.solve_slot_count},
          {"active_run_count", forecast.finish_times_ms.size()}};
}

void plan_complete_jobs(Service& service, std::vector<pb::Job> jobs, const Responder& respond) {
  auto handle_list = [&service, jobs = std::move(jobs), respond](const pb::ClientResponse&) {
    respond(make_json_response(format_plan(jobs, service.workload.predict_finish_times(jobs))));
  };
  service.workload.list_runs("",
                             forward_errors<pb::ClientResponse>(respond, std::move(handle_list)));
}

}  // namespace

Result<void> submit_run(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const std::string request_id = reader.get_text("request_id", kMaxRequestIdSizeBytes);
  if (request_id.empty()) reader.refuse_value("request_id", "a non-empty string");
  const json* document = reader.get_value("job");
  if (document == nullptr) reader.refuse_value("job", "an object");
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  const Result<pb::Job> job = parse_job(*document);
  RETURN_IF_ERROR(job);

  const auto handle_jobs = [&service, request_id, model = job->problem().model(),
                            respond](const std::vector<pb::Job>& jobs) {
    submit_complete_job(service, request_id, model, jobs.front(), respond);
  };
  service.validator.complete_jobs({*job},
                                  forward_errors<std::vector<pb::Job>>(respond, handle_jobs));
  return {};
}

Result<void> plan_jobs(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  Result<std::vector<pb::Job>> parsed_jobs = parse_plan_request(*body);
  RETURN_IF_ERROR(parsed_jobs);

  const auto handle_jobs = [&service, respond](std::vector<pb::Job> jobs) {
    plan_complete_jobs(service, std::move(jobs), respond);
  };
  service.validator.complete_jobs(*std::move(parsed_jobs),
                                  forward_errors<std::vector<pb::Job>>(respond, handle_jobs));
  return {};
}

}  // namespace parareal::api
