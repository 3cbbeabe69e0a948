// Process-wide settings that the I/O layer relies on.
#pragma once

#include <cstdint>

namespace parareal {

// Ignores SIGPIPE, raises the descriptor limit and tunes malloc. Call it before starting threads.
void configure_daemon_process();

// The smallest of the machine's memory, the cgroup's limit and the limits that workers inherit.
int64_t get_memory_limit_bytes();

}  // namespace parareal
