// Which bundles a node runs.
#pragma once

#include <string>
#include <vector>

#include "daemon/daemon_config.h"

namespace parareal {

class BundlePolicy {
 public:
  // Blocks while it tests whether this host supports config.isolation.
  explicit BundlePolicy(const DaemonConfig& config);

  pb::Isolation get_isolation() const { return isolation_; }
  // Fails if this node runs no bundle of that origin.
  Result<void> check_origin(bool is_registered) const;
  bool allows_bundle(const pb::ModelBundle& bundle) const;
  // For NodeConfig::bundle_runtimes.
  std::vector<std::string> list_runtimes() const;

 private:
  const std::string node_name_;
  const bool allows_job_code_;
  const pb::Isolation isolation_;
  const Result<void> isolation_support_;
};

}  // namespace parareal
