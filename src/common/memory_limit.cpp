#include "common/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace parareal {

int64_t get_memory_limit_bytes() {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      limit_bytes = std::min<uint64_t>(limit_bytes, limit.rlim_cur);
  }
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (!line.starts_with("0::")) continue;
    // Each ancestor's limit applies too. "max" is no number, and leaves the limit unchanged.
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const std::filesystem::path& component : std::filesystem::path(line.substr(3))) {
      directory /= component.relative_path();
      if (uint64_t bytes = 0; std::ifstream(directory / "memory.max") >> bytes)
        limit_bytes = std::min(limit_bytes, bytes);
    }
  }
  return static_cast<int64_t>(limit_bytes);
}

}  // namespace parareal
