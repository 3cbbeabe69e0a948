#include "simulator/client_requests.h"

#include "common/run_id.h"
#include "protocol/node.h"
#include "protocol/requests/mode_request.h"

namespace parareal::simulator {

pb::ClientRequest make_submit_request(const std::string& request_id, const pb::Job& job) {
  pb::ClientRequest request;
  request.mutable_submit()->set_request_id(request_id);
  *request.mutable_submit()->mutable_job() = job;
  return request;
}

pb::ClientRequest make_get_request(const std::string& run_id, int first_slice_index) {
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(run_id);
  request.mutable_get_run()->set_include_slices(true);
  request.mutable_get_run()->set_first_slice_index(first_slice_index);
  return request;
}

pb::ClientRequest make_list_request(const std::string& referenced_node_name) {
  pb::ClientRequest request;
  request.mutable_list_runs()->set_referenced_node_name(referenced_node_name);
  return request;
}

pb::ClientRequest make_cancel_request(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_cancel_run()->set_run_id(run_id);
  return request;
}

pb::ClientRequest make_delete_request(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_delete_run()->set_run_id(run_id);
  return request;
}

pb::ClientRequest make_update_request(const std::string& run_id, const pb::RunControl& change) {
  pb::ClientRequest request;
  request.mutable_update_run()->set_run_id(run_id);
  *request.mutable_update_run()->mutable_control() = change;
  return request;
}

pb::ClientRequest make_hold_request(const pb::RunStatus& run, bool is_held) {
  pb::RunControl change;
  change.set_version(run.control().version());
  change.set_is_held(is_held);
  return make_update_request(run.run_id(), change);
}

pb::ClientRequest make_retry_request(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_retry_run()->set_run_id(run_id);
  request.mutable_retry_run()->set_request_id(format_retry_request_id(run_id));
  return request;
}

pb::ClientRequest make_fetch_request(const std::string& run_id, const std::string& digest) {
  pb::ClientRequest request;
  request.mutable_fetch_blob()->set_run_id(run_id);
  request.mutable_fetch_blob()->set_digest(digest);
  return request;
}

pb::ClientRequest make_cluster_request() {
  pb::ClientRequest request;
  request.mutable_get_cluster();
  return request;
}

pb::ClientRequest make_mode_request(const std::string& node_name, pb::NodeMode mode) {
  pb::ClientRequest request;
  request.mutable_set_node_mode()->set_node_name(node_name);
  request.mutable_set_node_mode()->set_mode(mode);
  return request;
}

pb::ClientRequest make_removal_request(const std::vector<std::string>& node_names) {
  pb::ClientRequest request = make_mode_request(node_names.at(0), pb::NODE_MODE_REMOVED);
  request.mutable_set_node_mode()->mutable_additional_node_names()->Add(node_names.begin() + 1,
                                                                        node_names.end());
  return request;
}

pb::ClientRequest add_expected_versions(pb::ClientRequest request,
                                        const pb::ClusterStatus& cluster) {
  const NodeNames names = list_node_names(request.set_node_mode());
  for (const pb::MemberStatus& member : cluster.members()) {
    if (!names.contains(member.name())) continue;
    auto& expected = *request.mutable_set_node_mode()->add_expected_versions();
    expected.set_node_name(member.name());
    expected.set_mode_version(member.mode_version());
  }
  return request;
}

pb::ClientRequest make_drain_check_request(const std::string& node_name) {
  pb::ClientRequest request;
  request.mutable_check_drain()->set_node_name(node_name);
  return request;
}

pb::ClientResponse make_unavailable_response(const std::string& message) {
  pb::ClientResponse response;
  response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
  response.set_error_message(message);
  return response;
}

std::string get_request_run_id(const pb::ClientRequest& request) {
  switch (request.request_case()) {
    case pb::ClientRequest::kSubmit:
      return compute_run_id(request.submit().request_id());
    case pb::ClientRequest::kGetRun:
      return request.get_run().run_id();
    case pb::ClientRequest::kCancelRun:
      return request.cancel_run().run_id();
    case pb::ClientRequest::kDeleteRun:
      return request.delete_run().run_id();
    case pb::ClientRequest::kUpdateRun:
      return request.update_run().run_id();
    case pb::ClientRequest::kRetryRun:
      return compute_run_id(request.retry_run().request_id());
    case pb::ClientRequest::kFetchBlob:
      return request.fetch_blob().run_id();
    default:
      return "";
  }
}

bool has_error(const pb::ClientResponse& response, ErrorCode code) {
  return response.error_code() == static_cast<int>(code);
}

bool is_retryable(const pb::ClientResponse& response) {
  return has_error(response, ErrorCode::kUnavailable) ||
         has_error(response, ErrorCode::kResourceExhausted);
}

}  // namespace parareal::simulator
