// Issuing, listing and revoking named tokens.
#include "api/authenticator.h"
#include "api/endpoints.h"
#include "common/data_set_limits.h"
#include "common/random_hex.h"
#include "job/data_set_name.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

using nlohmann::json;

constexpr size_t kMaxOwnerSizeBytes = 200;  // As in a job.
// Another node's clock may run slower than this one's.
constexpr std::chrono::milliseconds kRevocationDelay = kTokenLease * 21 / 20;

json format_principal(const Principal& principal) {
  json document{{"role", get_choice_name(kTokenRoleNames, principal.role)}};
  if (!principal.token_name.empty())
    document.update({{"name", principal.token_name}, {"owner", principal.owner}});
  return document;
}

json format_token_record(const pb::RunStatus& record) {
  json document = format_principal(make_principal(record.data_set().data_set()));
  document.update({{"token_id", record.run_id()}, {"created_at_ms", record.submitted_at_ms()}});
  return document;
}

Result<pb::ClientRequest> address_token_name(const std::string& name) {
  RETURN_IF_ERROR(check_data_set_name(name, "token"));
  pb::ClientRequest request;
  request.mutable_data_set()->set_name(fmt::format("{}{}", kTokenNamePrefix, name));
  return request;
}

// Passes on the token that the path names, or nothing if that is the ID of a revoked one.
Result<void> read_token(Service& service, const Request& request,
                        const Callback<std::optional<pb::RunStatus>>& callback) {
  const std::string key = request.path_parameters.at("token");
  Result<pb::ClientRequest> lookup =
      is_data_set_id(key) ? address_data_set(key) : address_token_name(key);
  RETURN_IF_ERROR(lookup);
  lookup->mutable_data_set()->mutable_get();
  service.backend.send_request(*lookup, [key, callback](const pb::ClientResponse& answer) {
    if (is_token(answer.run())) return callback(std::optional(answer.run()));
    if (answer.is_run_deleted()) return callback(std::optional<pb::RunStatus>());
    const auto code = static_cast<ErrorCode>(answer.error_code());
    if (answer.error_code() != 0 && code != ErrorCode::kNotFound)
      return callback(Error{code, answer.error_message()});
    callback(make_error(ErrorCode::kNotFound,
                        "token {:?} is unknown; expected one of `parareal token list`", key));
  });
  return {};
}

}  // namespace

Result<void> get_identity(Service& /*service*/, const Request& request, const Responder& respond) {
  respond(make_json_response(format_principal(request.principal)));
  return {};
}

Result<void> list_tokens(Service& service, const Request& request, const Responder& respond) {
  JsonReader query(request.query_parameters, "the query");
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  pb::ClientRequest node_request;
  node_request.mutable_list_runs()->set_lists_data_sets(true);
  const auto handle_list = [respond](const pb::ClientResponse& list) {
    if (const Result<void> quorum = check_list_quorum(list); !quorum)
      return respond(quorum.error());
    json tokens = json::array();
    for (const pb::RunStatus& record : list.runs()) {
      if (record.is_unavailable()) {
        return respond(make_error(ErrorCode::kUnavailable,
                                  "too few holders of the record {} answer, which may be a token's",
                                  record.run_id()));
      }
      if (is_token(record)) tokens.push_back(format_token_record(record));
    }
    respond(make_json_response({{"tokens", std::move(tokens)}}));
  };
  send_node_request(service.backend, node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_list));
  return {};
}

Result<void> issue_token(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const std::string name = reader.get_text("name", kMaxDataSetNameSizeBytes);
  pb::DataSetRequest::Open options;
  options.set_owner(reader.get_text("owner", kMaxOwnerSizeBytes, name));
  if (options.owner().empty() && !name.empty()) reader.refuse_value("owner", "a non-empty string");
  options.mutable_access_token()->set_role(static_cast<pb::TokenRole>(
      reader.get_choice("role", kTokenRoleNames, pb::TOKEN_ROLE_ANALYST)));
  const std::string secret = reader.get_value("secret")
                                 ? reader.get_digest("secret")
                                 : *parse_digest(generate_random_hex(kDigestSizeBytes));
  options.mutable_access_token()->set_secret_digest(compute_digest(secret));
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  Result<pb::ClientRequest> node_request = address_token_name(name);
  RETURN_IF_ERROR(node_request);
  *node_request->mutable_data_set()->mutable_open() = options;

  const auto handle_answer = [=](const pb::ClientResponse& answer) {
    const pb::DataSet& record = answer.run().data_set().data_set();
    if (record.owner() != options.owner() ||
        record.access_token().SerializeAsString() != options.access_token().SerializeAsString()) {
      return respond(make_error(ErrorCode::kConflict,
                                "token {:?} exists; revoke it, or choose another name", name));
    }
    json document = format_token_record(answer.run());
    document["token"] = format_token(answer.run().run_id(), secret);
    respond(make_json_response(document));
  };
  send_node_request(service.backend, *node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> get_token(Service& service, const Request& request, const Responder& respond) {
  const auto handle_record = [respond](const std::optional<pb::RunStatus>& record) {
    if (!record) return respond(Error{ErrorCode::kNotFound, "the token was revoked"});
    respond(make_json_response(format_token_record(*record)));
  };
  return read_token(service, request,
                    forward_errors<std::optional<pb::RunStatus>>(respond, handle_record));
}

Result<void> revoke_token(Service& service, const Request& request, const Responder& respond) {
  const auto await_leases = [&service, respond](const pb::ClientResponse&) {
    service.schedule(kRevocationDelay,
                     [respond] { respond(make_json_response({{"revoked", true}})); });
  };
  const auto handle_record = [&service, respond,
                              await_leases](const std::optional<pb::RunStatus>& record) {
    if (!record) return await_leases({});
    pb::ClientRequest deletion;
    deletion.mutable_data_set()->set_data_set_id(record->run_id());
    deletion.mutable_data_set()->mutable_delete_data_set();
    send_node_request(service.backend, deletion,
                      forward_errors<pb::ClientResponse>(respond, await_leases));
  };
  return read_token(
      service, request,
      forward_lookup_errors<std::optional<pb::RunStatus>>(request, respond, handle_record));
}

}  // namespace parareal::api
