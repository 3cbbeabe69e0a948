// The Backend and the clocks, in the form that the endpoints use.
#pragma once

#include <chrono>
#include <functional>

#include "api/backend.h"

namespace parareal::api {

// Runs a function on the event loop after a delay.
using Scheduler = std::function<void(std::chrono::milliseconds, std::function<void()>)>;

// Like Backend::send_request, with the response's error fields turned into an Error.
void send_node_request(Backend& backend, const pb::ClientRequest& request,
                       Callback<pb::ClientResponse> callback);

void get_cluster_status(Backend& backend, Callback<pb::ClusterStatus> callback);

// Reads a blob that a client has uploaded to this node. `description` names it in errors.
void read_upload(Backend& backend, const Digest& digest, size_t max_size_bytes,
                 const std::string& description, const Callback<std::string>& callback);

int64_t get_unix_time_ms();
// Saturates at a time that JSON clients still represent exactly.
int64_t add_seconds(int64_t unix_time_ms, double duration_s);

}  // namespace parareal::api
