// Tells a file system that is not mounted from a disk that was replaced.
#pragma once

#include "daemon/daemon_config.h"

namespace parareal {

// Fails with kUnavailable if the mount point that record_mount_point stored is no longer one,
// unless the data directory was moved from there after the node's last start.
Result<void> check_mount_point(const DaemonConfig& config);
// Stores the mount point of the existing data directory in DaemonConfig::mount_file, and a new
// start ID in both.
Result<void> record_mount_point(const DaemonConfig& config);

}  // namespace parareal
