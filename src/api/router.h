// The mapping from a request's method and target to its endpoint, and who may call that.
#pragma once

#include <string>
#include <string_view>

#include "api/authenticator.h"
#include "api/endpoints.h"
#include "api/limits.h"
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
  uint64_t max_body_size_bytes = kMaxJsonSizeBytes;
};

class Router {
 public:
  Router(std::string_view token, Backend& backend, ClusterIdCheck check_cluster_id = {});

  void set_cluster_token(std::string_view token) { authenticator_.set_cluster_token(token); }
  // Without a token, every request but those for the page's files and health fails alike. The
  // text of `header` stays valid until `callback` runs.
  void route_request(const RequestHeader& header, const Callback<RoutedRequest>& callback);

 private:
  Result<void> check_cluster_id(std::string_view text) const;

  Authenticator authenticator_;
  ClusterIdCheck check_cluster_id_;
  Backend& backend_;
};

}  // namespace parareal::api
