// Sends a request that names jobs, after those of their blobs that the cluster lacks.
#pragma once

#include <span>

#include "cli/client/cluster_client.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Makes one attempt at one node.
Result<nlohmann::json> post_to_node(const ClusterClient& client, const std::string& node_url,
                                    const std::string& target, const nlohmann::json& body,
                                    std::span<const LoadedJob> jobs);

// Returns the nodes to try first. Concurrent requests with different `node_index` use different
// ones.
std::vector<std::string> choose_validating_urls(const ClusterClient& client,
                                                std::span<const LoadedJob> jobs,
                                                size_t node_index = 0);

// As post_to_node, with failover.
Result<nlohmann::json> post_with_blobs(ClusterClient& client, const std::string& target,
                                       const nlohmann::json& body, std::span<const LoadedJob> jobs,
                                       size_t node_index = 0);

}  // namespace parareal::cli
