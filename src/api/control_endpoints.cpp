// Changes of a run's priority, deadline, retention and hold.
#include "api/deadline_admission.h"
#include "api/endpoints.h"
#include "api/status_json.h"
#include "job/deadline.h"
#include "job/job_json.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

using nlohmann::json;

constexpr int64_t kMaxControlVersion = int64_t{1} << 53;

void send_update(Service& service, const std::string& run_id, const StateNames& expected_states,
                 const pb::RunControl& change, const Responder& respond,
                 const DeadlineVerdict& verdict = {}) {
  pb::ClientRequest request;
  request.mutable_update_run()->set_run_id(run_id);
  *request.mutable_update_run()->mutable_control() = change;
  *request.mutable_update_run()->mutable_expected_states() = expected_states;
  if (change.has_deadline_at_ms()) {
    pb::RunControl& control = *request.mutable_update_run()->mutable_control();
    control.set_is_deadline_infeasible(verdict.is_infeasible);
    control.set_sampled_step_s(verdict.sampled_step_s);
  }
  const auto handle_answer = [&service, verdict, respond](const pb::ClientResponse& answer) {
    respond_with_run(
        service, answer.run(),
        verdict.warnings.empty() ? json::object() : json{{"warnings", verdict.warnings}}, respond);
  };
  send_run_request(service, request, forward_errors<pb::ClientResponse>(respond, handle_answer));
}

// `reader` has read the keys of `change` from the request's body.
Result<void> change_control(Service& service, const Request& request, JsonReader& reader,
                            pb::RunControl change, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const Result<StateNames> expected_states = read_expected_states(request);
  RETURN_IF_ERROR(expected_states);
  const int64_t version = reader.get_integer("expected_control_version", 0, kMaxControlVersion, -1);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  if (change.ByteSizeLong() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request changes nothing; expected priority, deadline or retention_days");
  }
  if (version >= 0 && change.deadline_at_ms() == 0) {
    change.set_version(version);
    send_update(service, *run_id, *expected_states, change, respond);
    return {};
  }
  pb::ClientRequest query;
  query.mutable_get_run()->set_run_id(*run_id);
  query.mutable_get_run()->set_include_job(change.deadline_at_ms() > 0);
  const auto handle_run = [&service, expected_states, change, version,
                           respond](const pb::ClientResponse& answer) {
    const pb::RunStatus& run = answer.run();
    pb::RunControl versioned_change = change;
    versioned_change.set_version(version >= 0 ? version : run.control().version());
    ForecastInput input{run.job(), run.run_id(), run.accepted_count(), run.work_ratio()};
    input.control_version = versioned_change.version() + 1;
    input.job.set_priority(change.has_priority() ? change.priority() : run.priority());
    input.job.set_deadline_at_ms(is_active(run) ? change.deadline_at_ms() : 0);
    admit_deadline(service.workload, input,
                   std::bind_front(send_update, std::ref(service), run.run_id(), *expected_states,
                                   versioned_change, respond));
  };
  send_node_request(service.backend, query,
                    forward_lookup_errors<pb::ClientResponse>(request, respond, handle_run));
  return {};
}

Result<void> set_hold(Service& service, const Request& request, bool is_held,
                      const Responder& respond) {
  const Result<json> body = request.body.empty() ? json::object() : parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  pb::RunControl change;
  change.set_is_held(is_held);
  return change_control(service, request, reader, change, respond);
}

}  // namespace

Result<void> update_run(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  pb::RunControl change;
  if (reader.get_value("priority")) change.set_priority(read_priority(reader));
  if (const json* value = reader.get_value("deadline"))
    change.set_deadline_at_ms(value->is_null() ? 0 : read_deadline_at_ms(reader));
  if (const json* value = reader.get_value("retention_days"))
    change.set_retention_days(value->is_null() ? 0 : read_retention_days(reader));
  return change_control(service, request, reader, change, respond);
}

Result<void> hold_run(Service& service, const Request& request, const Responder& respond) {
  return set_hold(service, request, /*is_held=*/true, respond);
}

Result<void> release_run(Service& service, const Request& request, const Responder& respond) {
  return set_hold(service, request, /*is_held=*/false, respond);
}

}  // namespace parareal::api
