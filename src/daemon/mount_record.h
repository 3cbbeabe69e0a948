// Tells a file system that is not mounted from a disk that was replaced.
#pragma once

#include "daemon/daemon_config.h"

namespace parareal {

// Fails with kUnavailable if the data directory has no metadata, and the mount point that
// record_mount_point stored for it is no longer one.
Result<void> check_mount_point(const DaemonConfig& config);
// Stores the mount point of the existing data directory in DaemonConfig::mount_file.
Result<void> record_mount_point(const DaemonConfig& config);

}  // namespace parareal
