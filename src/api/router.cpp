#include "api/router.h"

#include <openssl/crypto.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/src.hpp>  // Boost.URL's implementation, in this translation unit only.
#include <optional>

#include "common/utf8.h"

namespace parareal::api {
namespace {

using nlohmann::json;

struct Route {
  std::string_view method;
  std::string_view path;  // A segment that starts with ':' is a parameter.
  Endpoint* endpoint;
  bool requires_token = true;
  bool requires_ready_node = true;
};

constexpr std::array kRoutes{
    Route{"GET", "/", get_page_file, /*requires_token=*/false, /*requires_ready_node=*/false},
    Route{"GET", "/page/:file_name", get_page_file, false, false},
    Route{"GET", "/v1/health", get_health, false, true},
    Route{"GET", "/metrics", get_node_metrics, true, false},
    Route{"GET", "/v1/trace", get_trace, true, false},
    Route{"GET", "/metrics/cluster", get_cluster_metrics},
    Route{"GET", "/v1/cluster", get_cluster, true, false},
    Route{"GET", "/v1/cluster/demand", get_demand},
    Route{"PUT", "/v1/nodes/:node_name/mode", set_node_mode, true, false},
    Route{"GET", "/v1/nodes/:node_name/drain", get_drain_status},
    Route{"PUT", "/v1/blobs/:sha256", nullptr},
    Route{"GET", "/v1/blobs/:sha256", download_upload},
    Route{"POST", "/v1/blobs/renew", renew_uploads},
    Route{"GET", "/v1/data-sets", list_data_sets},
    Route{"POST", "/v1/data-sets", open_data_set},
    Route{"GET", "/v1/data-sets/:data_set", get_data_set},
    Route{"DELETE", "/v1/data-sets/:data_set", delete_data_set},
    Route{"POST", "/v1/data-sets/:data_set/blobs", store_data_set_blobs},
    Route{"GET", "/v1/data-sets/:data_set/blobs/:sha256", download_data_set_blob},
    Route{"PUT", "/v1/data-sets/:data_set/content", complete_data_set},
    Route{"GET", "/v1/models/:model_name", get_registered_model},
    Route{"POST", "/v1/plan", plan_jobs},
    Route{"GET", "/v1/runs", list_runs},
    Route{"POST", "/v1/runs", submit_run},
    Route{"GET", "/v1/runs/:run_id", get_run},
    Route{"DELETE", "/v1/runs/:run_id", delete_run},
    Route{"POST", "/v1/runs/:run_id/cancel", cancel_run},
    Route{"POST", "/v1/runs/:run_id/model", attach_model},
    Route{"GET", "/v1/runs/:run_id/slices", list_slices},
    Route{"GET", "/v1/runs/:run_id/delivery", get_delivery},
    Route{"GET", "/v1/runs/:run_id/blobs/:sha256", download_blob},
};

// Returns the path parameters, or nothing if `url` does not match.
std::optional<json> match_path(const Route& route, const boost::urls::url_view& url) {
  const boost::urls::url_view pattern(route.path);
  if (pattern.segments().size() != url.segments().size()) return std::nullopt;
  json parameters = json::object();
  auto segment = url.segments().begin();
  for (const std::string& pattern_segment : pattern.segments()) {
    if (pattern_segment.starts_with(':')) {
      parameters[pattern_segment.substr(1)] = *segment;
    } else if (pattern_segment != *segment) {
      return std::nullopt;
    }
    ++segment;
  }
  return parameters;
}

const Route* find_route(const RequestHeader& header, Request& request) {
  const auto url = boost::urls::parse_origin_form(header.target);
  if (!url) return nullptr;
  const std::string_view method = header.method == "HEAD" ? "GET" : header.method;
  for (const Route& route : kRoutes) {
    if (route.method != method) continue;
    std::optional<json> path_parameters = match_path(route, *url);
    if (!path_parameters) continue;
    request.path_parameters = *std::move(path_parameters);
    for (const auto& parameter : url->params()) {
      request.query_parameters[parameter.key] = parameter.value;
    }
    return &route;
  }
  return nullptr;
}

}  // namespace

Router::Router(std::string_view token, const Backend& backend, ClusterIdCheck check_cluster_id)
    : token_digest_(compute_digest(token)),
      check_cluster_id_(std::move(check_cluster_id)),
      backend_(backend) {}

Result<RoutedRequest> Router::route_request(const RequestHeader& header) const {
  Request request;
  request.is_authenticated = has_valid_token(header.authorization);
  const Route* route = find_route(header, request);
  if (!request.is_authenticated && (route == nullptr || route->requires_token)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the Authorization header is missing or wrong; expected \"Bearer TOKEN\" "
                      "with the content of the cluster's token file");
  }
  if (route == nullptr) {
    return make_error(ErrorCode::kNotFound, "{:.16} {:.200} is not an operation of this API",
                      header.method, header.target);
  }
  if (!is_valid_utf8(boost::urls::pct_string_view(header.target).decode())) {
    const bool is_path_valid = is_valid_utf8(
        boost::urls::pct_string_view(header.target.substr(0, header.target.find('?'))).decode());
    return make_error(is_path_valid ? ErrorCode::kInvalidArgument : ErrorCode::kNotFound,
                      "the target {:.200} does not encode UTF-8 text", header.target);
  }
  if (check_cluster_id_ && request.is_authenticated && !header.cluster_id.empty()) {
    const Result<ClusterId> cluster_id = parse_cluster_id(header.cluster_id);
    RETURN_IF_ERROR(cluster_id);
    RETURN_IF_ERROR(check_cluster_id_(*cluster_id));
  }
  if (route->requires_ready_node && !backend_.is_ready()) {
    return make_error(ErrorCode::kUnavailable,
                      "this node has not joined the cluster yet, or its disk does not respond");
  }
  return RoutedRequest{std::move(request), route->endpoint};
}

bool Router::has_valid_token(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (!boost::istarts_with(authorization, kScheme)) return false;
  // Comparing digests makes the time independent of the token's length too.
  const Digest digest =
      compute_digest(boost::trim_copy(std::string(authorization.substr(kScheme.size()))));
  return CRYPTO_memcmp(digest.data(), token_digest_.data(), kDigestSizeBytes) == 0;
}

}  // namespace parareal::api
