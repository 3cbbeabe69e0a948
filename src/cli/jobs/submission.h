// Sends jobs to a cluster.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "cli/client/cluster_client.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// The request ID of a job of a batch.
std::string format_request_id(const std::string& batch_id, size_t job_index);

// The cluster's prediction for `jobs`. Fails if one of them is invalid.
// `body` has the request's further keys.
Result<nlohmann::json> plan_jobs(ClusterClient& client, std::span<const LoadedJob> jobs,
                                 nlohmann::json body);

// Submits nothing if a job is invalid. The request IDs are ID, ID/1, ID/2 and so on, with a random
// ID if `request_id` is empty; one whose voters are down is then replaced. Prints the
// warnings, and calls `on_submitted` in order with the job index and status of each acknowledged
// run, also if another job was refused. Any thread calls `on_acknowledged` as soon as a run exists.
Result<void> submit_jobs(ClusterClient& client, std::span<const LoadedJob> jobs,
                         std::string request_id,
                         const std::function<void(size_t, const nlohmann::json&)>& on_submitted,
                         const std::function<void()>& on_acknowledged = {});

// Prints the `warnings` of each job's answer, unless that is null. A warning that members of an
// ensemble share is printed once.
void print_job_warnings(std::span<const LoadedJob> jobs, std::span<const nlohmann::json> answers);

}  // namespace parareal::cli
