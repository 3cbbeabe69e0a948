// The CPU time that host processes have consumed on behalf of a thread.
#pragma once

namespace parareal {

// Includes the programs that their models ran and waited for. It is exact whenever the thread runs.
inline thread_local double host_cpu_time_s = 0;

}  // namespace parareal
