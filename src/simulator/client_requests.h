// Builds and classifies the requests of simulated clients.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/client.pb.h"

namespace parareal::simulator {

pb::ClientRequest make_submit_request(const std::string& request_id, const pb::Job& job);
// Asks for the certificates from `first_slice_index` on.
pb::ClientRequest make_get_request(const std::string& run_id, int first_slice_index = 0);
pb::ClientRequest make_list_request(const std::string& referenced_node_name = "");
pb::ClientRequest make_cancel_request(const std::string& run_id);
pb::ClientRequest make_delete_request(const std::string& run_id);
pb::ClientRequest make_update_request(const std::string& run_id, const pb::RunControl& change);
pb::ClientRequest make_hold_request(const pb::RunStatus& run, bool is_held);
// With the default request ID.
pb::ClientRequest make_retry_request(const std::string& run_id);
pb::ClientRequest make_fetch_request(const std::string& run_id, const std::string& digest);
pb::ClientRequest make_cluster_request();
pb::ClientRequest make_mode_request(const std::string& node_name, pb::NodeMode mode);
pb::ClientRequest make_removal_request(const std::vector<std::string>& node_names);
// Makes a mode request conditional on the versions that `cluster` shows.
pb::ClientRequest add_expected_versions(pb::ClientRequest request,
                                        const pb::ClusterStatus& cluster);
pb::ClientRequest make_drain_check_request(const std::string& node_name);
pb::ClientResponse make_unavailable_response(const std::string& message);

// Returns an empty string for a request that names no run.
std::string get_request_run_id(const pb::ClientRequest& request);
bool has_error(const pb::ClientResponse& response, ErrorCode code);
// Whether the same request may succeed later or on another node.
bool is_retryable(const pb::ClientResponse& response);

}  // namespace parareal::simulator
