// Reads one data set from a cluster.
#pragma once

#include "cli/client/cluster_client.h"
#include "common/digest.h"

namespace parareal::cli {

// `key` is the name or the ID of a data set.
Result<nlohmann::json> get_data_set_status(ClusterClient& client, const std::string& key);

// Thread-safe. The result has the digest.
Result<std::string> download_data_set_blob(ClusterClient& client, const std::string& data_set_id,
                                           const Digest& digest);

}  // namespace parareal::cli
