// Requests and responses as the endpoints see them, independent of the connection.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "api/backend.h"
#include "api/principal.h"
#include "common/result.h"

namespace parareal::api {

struct Request {
  // Objects of percent-decoded strings.
  nlohmann::json path_parameters = nlohmann::json::object();
  nlohmann::json query_parameters = nlohmann::json::object();
  bool is_authenticated = false;
  Principal principal;  // Valid if is_authenticated.
  std::string body;
  bool guarantees_uploads = true;  // False with the header Parareal-Releasable.
  // Fails if the client has stopped waiting for the response. It may then have repeated the request
  // on another node and made later changes, so call it between resolving a name and the change.
  std::function<Result<void>()> check_client = [] { return Result<void>(); };
};

struct Response {
  unsigned status = 200;
  std::string_view content_type;  // Of static storage duration.
  std::string body;
  std::optional<BlobContent> blob;  // Replaces `body`.
  std::string content_range{};
};

// Called exactly once per request.
using Responder = Callback<Response>;

Response make_json_response(const nlohmann::json& document);
Response make_error_response(unsigned status, std::string_view code, std::string_view message);
Response make_error_response(const Error& error);

// Returns the query parameters with each value that spells a JSON number replaced by that number.
nlohmann::json parse_numeric_query(const Request& request);

// Adapts `continuation` to a Callback that answers the request with any error.
template <typename Value, typename Continuation>
Callback<Value> forward_errors(const Responder& respond, Continuation continuation) {
  return [respond, continuation = std::move(continuation)](Result<Value> result) mutable {
    if (!result) return respond(result.error());
    continuation(*std::move(result));
  };
}

// As forward_errors, for the lookup that precedes a change. Applies request.check_client after it.
template <typename Value, typename Continuation>
Callback<Value> forward_lookup_errors(const Request& request, const Responder& respond,
                                      Continuation continuation) {
  return forward_errors<Value>(respond, [check_client = request.check_client, respond,
                                         continuation = std::move(continuation)](auto&& value) {
    if (const Result<void> checked = check_client(); !checked) return respond(checked.error());
    continuation(std::forward<decltype(value)>(value));
  });
}

}  // namespace parareal::api
