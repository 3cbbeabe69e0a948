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

}  // namespace parareal::api
