#include "common/cgroup.h"

#include <algorithm>
#include <fstream>
#include <string>

namespace parareal {
namespace {

// An absent limit is "max" or -1.
void apply_group_limits(const std::filesystem::path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(directory / name) >> bytes)
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
  }
  double quota_us = 0;
  double period_us = 0;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0 && period_us > 0)
    limits.core_count = std::min(limits.core_count, quota_us / period_us);
}

}  // namespace

CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_file,
                                const std::filesystem::path& mount_point) {
  CgroupLimits limits;
  std::ifstream lines(membership_file);
  std::string hierarchy_id;
  std::string controllers;  // Empty in version 2.
  std::string group;
  while (std::getline(lines, hierarchy_id, ':') && std::getline(lines, controllers, ':') &&
         std::getline(lines, group)) {
    std::filesystem::path directory = mount_point / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(group)) {
      directory /= component.relative_path();
      apply_group_limits(directory, limits);
    }
  }
  return limits;
}

}  // namespace parareal
