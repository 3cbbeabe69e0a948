// Waits briefly for a channel without leaving the core, so that the caller's tile stays cached.
#pragma once

#include <chrono>
#include <functional>

namespace parareal {

class InputSpinner {
 public:
  // Returns once `has_input` is true, or after a millisecond. Returns at once while other threads
  // compete for the core.
  void spin_for_input(const std::function<bool()>& has_input);

 private:
  std::chrono::steady_clock::time_point resume_time_;
};

}  // namespace parareal
