#include "cli/cluster/bundle_settings.h"

#include <nlohmann/json.hpp>

#include "bundle/bundle_cache.h"
#include "cli/support/local_isolation.h"
#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {

Result<void> add_bundle_settings(const std::vector<LocalNode>& nodes) {
  constexpr size_t kMaxConfigSizeBytes = size_t{1} << 20;
  for (const LocalNode& node : nodes) {
    // The node reports an invalid file.
    const Result<nlohmann::json> config = read_toml_file(node.get_config_path());
    if (!config) continue;
    nlohmann::json keys = nlohmann::json::object();
    if (!config->contains("allow_job_code")) {
      keys["allow_job_code"] = true;
      if (const Result<std::filesystem::path> cache_directory = get_user_cache_directory())
        keys["bundle_cache_directory"] = std::filesystem::absolute(*cache_directory);
    }
    if (get_local_isolation() == pb::ISOLATION_NONE)
      keys["isolation"] = kIsolationNames[pb::ISOLATION_NONE];
    for (const auto& [key, value] : config->items()) keys.erase(key);
    if (keys.empty()) continue;
    const Result<std::string> text = read_file(node.get_config_path(), kMaxConfigSizeBytes);
    RETURN_IF_ERROR(text);
    RETURN_IF_ERROR(replace_file(node.get_config_path(), *text + "\n" + format_toml(keys)));
  }
  return {};
}

}  // namespace parareal::cli
