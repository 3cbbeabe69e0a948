// Keeps a node from discarding the first inputs of a job while the later ones are uploaded.
#pragma once

#include <span>
#include <thread>

#include "cli/client/cluster_client.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Renews the uploaded inputs of `jobs` until the thread is destroyed. `client` outlives it.
std::jthread start_upload_renewal(const ClusterClient& client, const std::string& node_url,
                                  std::span<const LoadedJob> jobs);

}  // namespace parareal::cli
