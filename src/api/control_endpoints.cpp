// Changes of a run's priority, deadline, retention and hold.
#include "api/endpoints.h"
#include "job/deadline.h"
#include "job/job_json.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

using nlohmann::json;

constexpr int64_t kMaxControlVersion = int64_t{1} << 53;

void send_update(Service& service, const std::string& run_id, const pb::RunControl& change,
                 const Responder& respond) {
  pb::ClientRequest request;
  request.mutable_update_run()->set_run_id(run_id);
  *request.mutable_update_run()->mutable_control() = change;
  const auto handle_answer = [&service, respond](const pb::ClientResponse& answer) {
    respond_with_run(service, answer.run(), json::object(), respond);
  };
  send_run_request(service, request, forward_errors<pb::ClientResponse>(respond, handle_answer));
}

// `reader` has read the keys of `change` from the request's body.
Result<void> change_control(Service& service, const Request& request, JsonReader& reader,
                            pb::RunControl change, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const int64_t version = reader.get_integer("expected_control_version", 0, kMaxControlVersion, -1);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  if (change.ByteSizeLong() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request changes nothing; expected priority, deadline or retention_days");
  }
  if (version >= 0) {
    change.set_version(version);
    send_update(service, *run_id, change, respond);
    return {};
  }
  pb::ClientRequest query;
  query.mutable_get_run()->set_run_id(*run_id);
  const auto handle_run = [&service, change, respond](const pb::ClientResponse& answer) {
    pb::RunControl versioned_change = change;
    versioned_change.set_version(answer.run().control().version());
    send_update(service, answer.run().run_id(), versioned_change, respond);
  };
  send_node_request(service.backend, query,
                    forward_errors<pb::ClientResponse>(respond, handle_run));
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
