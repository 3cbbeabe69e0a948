#include "cli/client/connection.h"

#include <cstdlib>

#include "cli/client/run_selector.h"
#include "daemon/cluster_binding.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

// The configuration in the backup of a local cluster has the original's addresses, token and ID.
// A recovery leaves the marker only in the nodes that it omits.
Result<void> check_is_no_backup(const fs::path& config_path) {
  const fs::path directory = fs::absolute(config_path).parent_path();
  bool has_marker = false;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const fs::path data_directory = entry.path() / "data";
    if (!entry.path().filename().string().starts_with("node-") ||
        !fs::exists(data_directory, error))
      continue;
    has_marker = fs::exists(data_directory / kRecoveryMarkerFileName, error);
    if (!has_marker) break;
  }
  if (!has_marker) return {};
  return make_error(ErrorCode::kConflict,
                    "{} belongs to a backup, whose nodes have the file {}, and addresses the "
                    "original cluster; run `parareal cluster recover --directory {}` first",
                    config_path.string(), kRecoveryMarkerFileName, directory.string());
}

}  // namespace

void Connection::add_options(Command& command, double default_retry_timeout_s) {
  retry_timeout_s_ = default_retry_timeout_s;
  command.add_option("--config", config_path_,
                     "Client configuration file (default: PARAREAL_CONFIG)");
  command.add_number("--retry-timeout", retry_timeout_s_, 0, 1'000'000,
                     fmt::format("Seconds for which to retry an unavailable cluster (default: {})",
                                 default_retry_timeout_s),
                     "PARAREAL_RETRY_TIMEOUT");
}

void Connection::add_cluster_options(Command& command, double default_retry_timeout_s) {
  add_options(command, default_retry_timeout_s);
  command.add_option("--directory", cluster_directory_,
                     "The directory of `cluster up` or `cluster init`, instead of --config");
}

bool Connection::is_configured() const { return !get_config_path().empty(); }

Result<ClusterClient*> Connection::get_client() {
  if (client_) return client_.get();
  if (!is_configured()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is configured; pass --config FILE or set PARAREAL_CONFIG to the "
                      "client configuration that `parareal cluster up` or `cluster init` wrote");
  }
  Result<ClientConfig> config = read_client_config(get_config_path());
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(check_is_no_backup(get_config_path()));
  client_ = std::make_unique<ClusterClient>(*std::move(config), *retry_timeout_s_);
  return client_.get();
}

Result<RemoteRun> Connection::get_run(const std::string& run_id) {
  const Result<ClusterClient*> client = get_client();
  RETURN_IF_ERROR(client);
  return RemoteRun::create(**client, run_id);
}

std::string Connection::get_config_path() const {
  if (!cluster_directory_.empty()) {
    return std::filesystem::path(cluster_directory_) / kClientConfigFileName;
  }
  const char* environment_path = std::getenv("PARAREAL_CONFIG");
  return config_path_.empty() && environment_path != nullptr ? environment_path : config_path_;
}

Result<RemoteRun> Connection::find_run(const std::string& prefix) {
  const Result<ClusterClient*> client = get_client();
  RETURN_IF_ERROR(client);
  const Result<std::string> run_id = resolve_run_id(**client, prefix);
  RETURN_IF_ERROR(run_id);
  return get_run(*run_id);
}

}  // namespace parareal::cli
