// The [stores] table of a node's configuration; see docs/delivery.md.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "job/json_reader.h"

namespace parareal {

struct StoreConfig {
  std::filesystem::path directory;  // Empty for a bucket.
  std::string endpoint;
  std::string bucket;
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::filesystem::path ca_file;  // Empty for the system's certificates.
};

using StoreConfigs = std::map<std::string, StoreConfig>;

// `reader` reads the whole configuration, whose paths are relative to `base_directory`. No error
// quotes a credential.
Result<StoreConfigs> read_store_configs(JsonReader& reader,
                                        const std::filesystem::path& base_directory);

}  // namespace parareal
