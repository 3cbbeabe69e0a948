// The limits of a process's control groups, of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace parareal {

struct CgroupLimits {
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  double core_count = std::numeric_limits<double>::infinity();  // The CPU quota over its period.
};

// The smallest limits of the groups that `membership_file` lists, and of their ancestors.
CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_file = "/proc/self/cgroup",
                                const std::filesystem::path& mount_point = "/sys/fs/cgroup");

}  // namespace parareal
