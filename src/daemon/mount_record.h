// Tells a file system that is not mounted, or a wrong data_directory, from a disk that was
// replaced.
#pragma once

#include "daemon/daemon_config.h"

namespace parareal {

// Fails with kUnavailable if the mount point that record_mount_point stored is no longer one,
// unless the data directory was moved from there after the node's last start. Also fails if
// data_directory has changed to one without data, while the former one has that start's data.
Result<void> check_mount_point(const DaemonConfig& config);
// Stores the existing data directory's path and mount point in DaemonConfig::mount_file, and a new
// start ID in both.
Result<void> record_mount_point(const DaemonConfig& config);

}  // namespace parareal
