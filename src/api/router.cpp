#include "api/router.h"

#include <array>
#include <boost/url/parse.hpp>
#include <boost/url/src.hpp>  // Boost.URL's implementation, in this translation unit only.
#include <optional>

#include "api/authorization.h"
#include "common/utf8.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using enum Access;

struct Route {
  std::string_view method;
  std::string_view path;  // A segment that starts with ':' is a parameter.
  Endpoint* endpoint;
  Access access = Access::kOperator;
  bool requires_ready_node = true;
  uint64_t max_body_size_bytes = kMaxJsonSizeBytes;
};

constexpr std::array kRoutes{
    Route{"GET", "/", get_page_file, kPublic, /*requires_ready_node=*/false},
    Route{"GET", "/page/:file_name", get_page_file, kPublic, false},
    Route{"GET", "/v1/health", get_health, kPublic},
    Route{"GET", "/metrics", get_node_metrics, kViewer, false},
    Route{"GET", "/v1/trace", get_trace, kViewer, false},
    Route{"GET", "/metrics/cluster", get_cluster_metrics, kViewer},
    Route{"GET", "/v1/cluster", get_cluster, kViewer, false},
    Route{"GET", "/v1/cluster/demand", get_demand, kViewer},
    Route{"PUT", "/v1/nodes/:node_name/mode", set_node_mode, kOperator, false},
    Route{"GET", "/v1/nodes/:node_name/drain", get_drain_status, kViewer},
    Route{"GET", "/v1/identity", get_identity, kViewer, false},
    Route{"GET", "/v1/tokens", list_tokens, kOperator},
    Route{"POST", "/v1/tokens", issue_token, kOperator},
    Route{"GET", "/v1/tokens/:token", get_token, kOperator},
    Route{"DELETE", "/v1/tokens/:token", revoke_token, kOperator},
    Route{"PUT", "/v1/blobs/:sha256", nullptr, kAnalyst},
    Route{"GET", "/v1/blobs/:sha256", download_upload, kViewer},
    Route{"GET", "/v1/blobs/:sha256/upload", get_upload_status, kAnalyst},
    Route{"POST", "/v1/blobs/renew", renew_uploads, kAnalyst},
    Route{"GET", "/v1/data-sets", list_data_sets, kViewer},
    Route{"POST", "/v1/data-sets", open_data_set, kAnalyst},
    Route{"GET", "/v1/data-sets/:data_set", get_data_set, kViewer},
    Route{"DELETE", "/v1/data-sets/:data_set", delete_data_set, kOwner},
    Route{"POST", "/v1/data-sets/:data_set/blobs", store_data_set_blobs, kOwner},
    Route{"GET", "/v1/data-sets/:data_set/blobs/:sha256", download_data_set_blob, kViewer},
    Route{"PUT", "/v1/data-sets/:data_set/content", complete_data_set, kOwner},
    Route{"GET", "/v1/models/:model_name", get_registered_model, kViewer},
    Route{"POST", "/v1/plan", plan_jobs, kAnalyst, true, kMaxPlanSizeBytes},
    Route{"GET", "/v1/ensembles", list_ensembles, kViewer},
    Route{"GET", "/v1/ensembles/:ensemble", get_ensemble, kViewer},
    Route{"POST", "/v1/ensembles/:ensemble/cancel", cancel_ensemble, kAnalyst},
    Route{"GET", "/v1/runs", list_runs, kViewer},
    Route{"POST", "/v1/runs", submit_run, kAnalyst},
    Route{"GET", "/v1/runs/:run_id", get_run, kViewer},
    Route{"DELETE", "/v1/runs/:run_id", delete_run, kOwner},
    Route{"POST", "/v1/runs/:run_id/cancel", cancel_run, kOwner},
    Route{"PATCH", "/v1/runs/:run_id", update_run, kOwner},
    Route{"POST", "/v1/runs/:run_id/hold", hold_run, kOwner},
    Route{"POST", "/v1/runs/:run_id/release", release_run, kOwner},
    Route{"POST", "/v1/runs/:run_id/retry", retry_run, kOwner},
    Route{"POST", "/v1/runs/:run_id/model", attach_model, kOwner},
    Route{"GET", "/v1/runs/:run_id/slices", list_slices, kViewer},
    Route{"GET", "/v1/runs/:run_id/logs", get_logs, kViewer},
    Route{"GET", "/v1/runs/:run_id/delivery", get_delivery, kViewer},
    Route{"GET", "/v1/runs/:run_id/blobs/:sha256", download_blob, kViewer},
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

Result<void> check_target(const RequestHeader& header, const Route* route) {
  if (route == nullptr) {
    return make_error(ErrorCode::kNotFound, "{:.16} {:.200} is not an operation of this API",
                      header.method, header.target);
  }
  if (is_valid_utf8(boost::urls::pct_string_view(header.target).decode())) return {};
  const bool is_path_valid = is_valid_utf8(
      boost::urls::pct_string_view(header.target.substr(0, header.target.find('?'))).decode());
  return make_error(is_path_valid ? ErrorCode::kInvalidArgument : ErrorCode::kNotFound,
                    "the target {:.200} does not encode UTF-8 text", header.target);
}

}  // namespace

Router::Router(std::string_view token, Backend& backend, ClusterIdCheck check_cluster_id)
    : authenticator_(token, backend),
      check_cluster_id_(std::move(check_cluster_id)),
      backend_(backend) {}

void Router::route_request(const RequestHeader& header, const Callback<RoutedRequest>& callback) {
  Request request;
  const Route* route = find_route(header, request);
  // A public route, such as the health check, must not wait for a token's record.
  request.is_authenticated = route == nullptr || route->access != kPublic ||
                             authenticator_.has_cluster_token(header.authorization);
  const Callback<Principal> authorize = [=, this](const Result<Principal>& principal) mutable {
    if (!principal) return callback(principal.error());
    request.principal = *principal;
    Result<void> checked = check_target(header, route);
    if (checked && request.is_authenticated) checked = check_cluster_id(header.cluster_id);
    if (!checked) return callback(checked.error());
    if (route->requires_ready_node && !backend_.is_ready()) {
      return callback(
          Error{ErrorCode::kUnavailable,
                "this node has not joined the cluster yet, or its disk does not respond"});
    }
    authorize_request(backend_, route->access, fmt::format("{} {}", route->method, route->path),
                      std::move(request), [route, callback](Result<Request> authorized) {
                        if (!authorized) return callback(authorized.error());
                        callback(RoutedRequest{*std::move(authorized), route->endpoint,
                                               route->max_body_size_bytes});
                      });
  };
  if (!request.is_authenticated) return authorize(Principal{});
  authenticator_.authenticate(header.authorization, authorize);
}

Result<void> Router::check_cluster_id(std::string_view text) const {
  if (!check_cluster_id_ || text.empty()) return {};
  const Result<ClusterId> cluster_id = parse_cluster_id(text);
  RETURN_IF_ERROR(cluster_id);
  return check_cluster_id_(*cluster_id);
}

}  // namespace parareal::api
