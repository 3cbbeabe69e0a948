// The steady clock, in seconds.
#pragma once

#include <chrono>

namespace parareal {

inline double get_steady_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace parareal
