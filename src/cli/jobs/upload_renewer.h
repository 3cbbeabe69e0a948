// Keeps a node from discarding the first blobs of a job while the later ones are uploaded.
#pragma once

#include <set>
#include <thread>

#include "cli/client/cluster_client.h"

namespace parareal::cli {

// Returns those of the hexadecimal `digests` that the node lacks. With `searches_cluster`, it first
// copies what other nodes have.
Result<std::set<std::string>> renew_uploads(const ClusterClient& client,
                                            const std::string& node_url,
                                            const std::vector<std::string>& digests,
                                            bool searches_cluster = false);

// Repeats renew_uploads until the thread is destroyed. `client` outlives it.
std::jthread start_upload_renewal(const ClusterClient& client, const std::string& node_url,
                                  const std::vector<std::string>& digests);

}  // namespace parareal::cli
