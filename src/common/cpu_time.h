// Consumed CPU time.
#pragma once

#include <sys/resource.h>

#include <ctime>

namespace parareal {

// User plus system time of `who`, which is RUSAGE_SELF, RUSAGE_THREAD or RUSAGE_CHILDREN.
inline double get_cpu_time_s(int who) {
  rusage usage{};
  getrusage(who, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

// Of the calling thread. Unlike getrusage, it is exact between two scheduler ticks.
inline double get_thread_cpu_time_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace parareal
