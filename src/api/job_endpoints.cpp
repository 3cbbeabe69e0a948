// Submission and planning.
#include <algorithm>

#include "api/endpoints.h"
#include "api/limits.h"
#include "api/plan.h"
#include "api/predecessor.h"
#include "common/limits.h"
#include "job/job_json.h"
#include "job/json_reader.h"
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

struct PlanRequest {
  std::vector<pb::Job> jobs;
  std::vector<double> peer_serial_durations_s;
};

Result<PlanRequest> parse_plan_request(const json& body) {
  JsonReader reader(body, "the request body");
  const json* documents = reader.get_value("jobs");
  if (documents == nullptr || !documents->is_array() || documents->empty() ||
      documents->size() > kMaxActiveRunCount) {
    reader.refuse_value("jobs", fmt::format("an array of 1 to {} jobs", kMaxActiveRunCount));
  }
  const json* durations = reader.get_value("peer_serial_durations_s");
  const auto is_duration = [](const json& value) {
    return value.is_number() && value >= 1e-12 && value <= 1e18;
  };
  if (durations != nullptr &&
      !(durations->is_array() && std::ranges::all_of(*durations, is_duration))) {
    reader.refuse_value("peer_serial_durations_s", "an array of numbers from 1e-12 to 1e18");
  }
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  std::vector<pb::Job> jobs;
  for (const json& document : *documents) {
    Result<pb::Job> job = parse_job(document);
    if (!job) return add_job_index(job.error(), jobs.size(), documents->size());
    jobs.push_back(*std::move(job));
  }
  return PlanRequest{std::move(jobs),
                     durations ? durations->get<std::vector<double>>() : std::vector<double>()};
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
  const auto handle_job = [&service, respond, handle_jobs](const pb::Job& bounded_job) {
    service.validator.complete_jobs({bounded_job},
                                    forward_errors<std::vector<pb::Job>>(respond, handle_jobs));
  };
  set_inherited_error_bound(service.backend, request_id, *job,
                            forward_errors<pb::Job>(respond, handle_job));
  return {};
}

Result<void> plan_jobs(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  Result<PlanRequest> plan = parse_plan_request(*body);
  RETURN_IF_ERROR(plan);
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const PlanOptions options{query.get_integer("sample", 0, 1, 1) == 1,
                            plan->peer_serial_durations_s};
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  const auto handle_jobs = [&service, options, respond](const std::vector<pb::Job>& jobs) {
    respond_with_plan(service.workload, jobs, options, respond);
  };
  service.validator.complete_jobs(std::move(plan->jobs),
                                  forward_errors<std::vector<pb::Job>>(respond, handle_jobs));
  return {};
}

}  // namespace parareal::api
