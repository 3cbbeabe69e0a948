#include "api/authorization.h"

#include "api/endpoints.h"

namespace parareal::api {
namespace {

pb::TokenRole get_required_role(Access access) {
  switch (access) {
    case Access::kPublic:
    case Access::kViewer:
      return pb::TOKEN_ROLE_VIEWER;
    case Access::kAnalyst:
    case Access::kOwner:
      return pb::TOKEN_ROLE_ANALYST;
    case Access::kOperator:
      break;
  }
  return pb::TOKEN_ROLE_OPERATOR;
}

// An owner never changes and a deletion is final, so the answer holds for the next request too.
// A deleted object passes, since deleting it again succeeds.
void read_owned_object(Backend& backend, const pb::ClientRequest& request,
                       const Callback<std::optional<pb::RunStatus>>& callback) {
  backend.send_request(request, [callback](pb::ClientResponse answer) {
    if (answer.is_run_deleted()) return callback(std::optional<pb::RunStatus>());
    if (answer.error_code() != 0)
      return callback(Error{static_cast<ErrorCode>(answer.error_code()), answer.error_message()});
    callback(std::optional(std::move(*answer.mutable_run())));
  });
}

void authorize_run(Backend& backend, const Request& request, const Callback<Request>& callback) {
  const Result<std::string> run_id = get_run_id(request);
  if (!run_id) return callback(run_id.error());
  pb::ClientRequest lookup;
  lookup.mutable_get_run()->set_run_id(*run_id);
  read_owned_object(backend, lookup, [=](const Result<std::optional<pb::RunStatus>>& run) {
    if (!run) return callback(run.error());
    if (!*run) return callback(request);
    const auto checked = request.principal.check_owner((*run)->owner(), "run_id=" + *run_id);
    callback(checked ? Result<Request>(request) : checked.error());
  });
}

// Passes on the ID of the data set with that name or ID, if `principal` may change it.
void authorize_data_set(Backend& backend, const Principal& principal, const std::string& key,
                        const Callback<std::string>& callback) {
  Result<pb::ClientRequest> lookup = address_data_set(key);
  if (!lookup) return callback(lookup.error());
  lookup->mutable_data_set()->mutable_get();
  read_owned_object(backend, *lookup, [=](const Result<std::optional<pb::RunStatus>>& record) {
    if (!record) return callback(record.error());
    if (!*record) return callback(key);
    const pb::DataSet& data_set = (*record)->data_set().data_set();
    const Result<void> checked =
        data_set.has_access_token()
            ? principal.check_role(pb::TOKEN_ROLE_OPERATOR, "a change of a token")
            : principal.check_owner(data_set.owner(), fmt::format("data set {:?}", key));
    if (!checked) return callback(checked.error());
    // Only a revocation waits for the token's leases.
    if (data_set.has_access_token())
      return callback(make_error(ErrorCode::kNotFound, "data_set_id={} is unknown", key));
    callback((*record)->run_id());
  });
}

}  // namespace

void authorize_request(Backend& backend, Access access, std::string_view operation, Request request,
                       const Callback<Request>& callback) {
  const Principal principal = request.principal;
  if (const auto checked = principal.check_role(get_required_role(access), operation); !checked)
    return callback(checked.error());
  // A compute node repeats a request, so every role's change of a data set must have its ID.
  if (access != Access::kOwner || (principal.role == pb::TOKEN_ROLE_OPERATOR &&
                                   !request.path_parameters.contains("data_set"))) {
    return callback(std::move(request));
  }
  if (request.path_parameters.contains("run_id")) return authorize_run(backend, request, callback);
  if (!request.path_parameters.contains("data_set"))
    return callback(principal.check_role(pb::TOKEN_ROLE_OPERATOR, operation).error());
  authorize_data_set(backend, principal, request.path_parameters["data_set"],
                     [request, callback](const Result<std::string>& data_set_id) mutable {
                       if (!data_set_id) return callback(data_set_id.error());
                       request.path_parameters["data_set"] = *data_set_id;
                       callback(std::move(request));
                     });
}

void authorize_import(Backend& backend, const Principal& principal, const std::string& name,
                      const Callback<int>& callback) {
  pb::ClientRequest lookup;
  lookup.mutable_data_set()->set_name(name);
  lookup.mutable_data_set()->mutable_get();
  backend.send_request(lookup, [=](const pb::ClientResponse& answer) {
    const auto code = static_cast<ErrorCode>(answer.error_code());
    if (answer.run().is_unavailable()) return callback(answer.data_set_generation());
    if (answer.error_code() != 0 && code != ErrorCode::kNotFound)
      return callback(Error{code, answer.error_message()});
    if (answer.has_run()) {
      const Result<void> checked = principal.check_owner(answer.run().data_set().data_set().owner(),
                                                         fmt::format("data set {:?}", name));
      if (!checked) return callback(checked.error());
    }
    callback(answer.data_set_generation());
  });
}

}  // namespace parareal::api
