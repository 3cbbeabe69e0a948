// The key `cluster_id` of node and client configurations.
#pragma once

#include <filesystem>

#include "common/cluster_id.h"
#include "job/json_reader.h"

namespace parareal {

inline constexpr const char* kClusterIdKey = "cluster_id";

// Both return 0 if the key is absent, and the second also if the file is.
ClusterId read_cluster_id(JsonReader& reader);
Result<ClusterId> read_configured_cluster_id(const std::filesystem::path& path);
// Sets the key in an existing TOML file, atomically. All other text stays.
Result<void> store_configured_cluster_id(const std::filesystem::path& path, ClusterId cluster_id);

}  // namespace parareal
