// The file through which a client finds a cluster.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/client/http_client.h"
#include "common/result.h"

namespace parareal::cli {

inline constexpr const char* kClientConfigFileName = "client.toml";

struct ClientConfig {
  std::vector<std::string> api_urls;
  HttpCredentials credentials;
};

Result<ClientConfig> read_client_config(const std::filesystem::path& path);

// Writes kClientConfigFileName in `directory`, which holds the cluster's credentials. An existing
// file keeps only its cluster_id.
Result<void> write_client_config(const std::filesystem::path& directory,
                                 const std::vector<std::string>& api_urls);

// Writes a configuration like that at `source_path` to `directory`, with `token` and a copy of the
// certificate. Returns its path.
Result<std::filesystem::path> copy_client_config(const std::filesystem::path& source_path,
                                                 const std::string& token,
                                                 const std::filesystem::path& directory);

}  // namespace parareal::cli
