#include "common/input_spinner.h"

#include <thread>

namespace parareal {
namespace {

// journal/gang-data-plane.md has the measurements behind these values.
constexpr std::chrono::microseconds kSpinTimeout{1000};
// A longer yield has run another thread. A blocked thread would have been woken sooner.
constexpr std::chrono::microseconds kMaxYieldDuration{500};
constexpr int kBackoffFactor = 10;

}  // namespace

void InputSpinner::spin_for_input(const std::function<bool()>& has_input) {
  auto time = std::chrono::steady_clock::now();
  const auto end_time = time + kSpinTimeout;
  while (time >= resume_time_ && time < end_time && !has_input()) {
    std::this_thread::yield();
    const auto duration = std::chrono::steady_clock::now() - time;
    time += duration;
    if (duration > kMaxYieldDuration) resume_time_ = time + kBackoffFactor * duration;
  }
}

}  // namespace parareal
