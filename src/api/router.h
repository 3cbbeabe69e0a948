// Authentication, and the mapping from a request's method and target to its endpoint.
#pragma once

#include <string>
#include <string_view>

#include "api/endpoints.h"
#include "api/server.h"

namespace parareal::api {

struct RequestHeader {
  std::string_view method;
  std::string_view target;
  std::string_view authorization;
  std::string_view cluster_id = {};  // Empty if any cluster may answer.
};

struct RoutedRequest {
  Request request;               // Without its body.
  Endpoint* endpoint = nullptr;  // Null for a blob upload, which the connection streams itself.
};

class Router {
 public:
  Router(std::string_view token, const Backend& backend, ClusterIdCheck check_cluster_id = {});

  // Without the token, every request but those for the page's files and health fails alike.
  Result<RoutedRequest> route_request(const RequestHeader& header) const;

 private:
  bool has_valid_token(std::string_view authorization) const;

  Digest token_digest_;
  ClusterIdCheck check_cluster_id_;
  const Backend& backend_;
};

}  // namespace parareal::api
