#pragma once

#include <cstdint>

namespace parareal {

// The smallest of the machine's memory, the cgroup's limit and this process's resource limits.
int64_t get_memory_limit_bytes();

}  // namespace parareal
