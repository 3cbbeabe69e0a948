#include "api/message.h"

#include "job/json_reader.h"

namespace parareal::api {

Response make_json_response(const nlohmann::json& document) {
  return {200, "application/json", format_json(document) + "\n", std::nullopt};
}

Response make_error_response(unsigned status, std::string_view code, std::string_view message) {
  Response response = make_json_response({{"error", {{"code", code}, {"message", message}}}});
  response.status = status;
  return response;
}

Response make_error_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kModelFailure:
      return make_error_response(400, "invalid_argument", error.message);
    case ErrorCode::kUnauthenticated:
      return make_error_response(401, "unauthenticated", error.message);
    case ErrorCode::kPermissionDenied:
      return make_error_response(403, "permission_denied", error.message);
    case ErrorCode::kNotFound:
      return make_error_response(404, "not_found", error.message);
    case ErrorCode::kConflict:
      return make_error_response(409, "conflict", error.message);
    case ErrorCode::kResourceExhausted:
      return make_error_response(429, "resource_exhausted", error.message);
    case ErrorCode::kUnavailable:
    case ErrorCode::kDataLoss:
    case ErrorCode::kIo:
      break;  // A fault of this node: another may succeed.
  }
  return make_error_response(503, "unavailable", error.message);
}

nlohmann::json parse_numeric_query(const Request& request) {
  nlohmann::json query = request.query_parameters;
  for (nlohmann::json& value : query) {
    const auto parsed_value = parse_json(value.get_ref<const std::string&>());
    if (parsed_value && parsed_value->is_number()) value = *parsed_value;
  }
  return query;
}

}  // namespace parareal::api
