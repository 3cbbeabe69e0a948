// The options with which a command finds its cluster.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cli/client/cluster_client.h"
#include "cli/client/remote_run.h"
#include "cli/support/command_line.h"

namespace parareal::cli {

inline constexpr double kDefaultRetryTimeoutS = 30;
// For commands that last as long as a run, and should outlast a restart of the whole cluster.
inline constexpr double kLongRetryTimeoutS = 120;

class Connection {
 public:
  // Adds --config and --retry-timeout.
  void add_options(Command& command, double default_retry_timeout_s = kDefaultRetryTimeoutS);

  // Also adds --directory, which selects the configuration of a local cluster.
  void add_cluster_options(Command& command,
                           double default_retry_timeout_s = kDefaultRetryTimeoutS);

  bool is_configured() const;
  std::string get_config_path() const;
  void set_config_path(std::string path) { config_path_ = std::move(path); }

  // Reads the configuration at the first call.
  Result<ClusterClient*> get_client();
  Result<RemoteRun> get_run(const std::string& run_id);
  // Also accepts a unique prefix of the ID.
  Result<RemoteRun> find_run(const std::string& prefix);

 private:
  std::string config_path_;
  std::string cluster_directory_;
  std::optional<double> retry_timeout_s_;
  std::unique_ptr<ClusterClient> client_;
};

}  // namespace parareal::cli
