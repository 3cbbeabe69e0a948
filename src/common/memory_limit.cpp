#include "common/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "common/cgroup.h"

namespace parareal {

int64_t get_memory_limit_bytes() {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      limit_bytes = std::min<uint64_t>(limit_bytes, limit.rlim_cur);
  }
  return static_cast<int64_t>(std::min(limit_bytes, read_cgroup_limits().memory_bytes));
}

}  // namespace parareal
