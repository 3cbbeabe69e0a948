#include "worker/process/suspendable_timer.h"

#include <algorithm>
#include <utility>

namespace parareal {
namespace {

// Keeps a deadline within the range of the clock.
constexpr Seconds kMaxDuration = std::chrono::years(100);

}  // namespace

void SuspendableTimer::start(Seconds duration, std::function<void()> callback) {
  callback_ = std::make_shared<std::function<void()>>(std::move(callback));
  duration_ = std::min(duration, kMaxDuration);
  elapsed_time_at_resumption_ = Seconds::zero();
  if (!is_suspended_) schedule_callback();
}

void SuspendableTimer::suspend() {
  elapsed_time_at_resumption_ = get_elapsed_time();
  is_suspended_ = true;
  timer_.cancel();
}

void SuspendableTimer::resume() {
  if (std::exchange(is_suspended_, false)) schedule_callback();
}

Seconds SuspendableTimer::get_elapsed_time() const {
  if (is_suspended_) return elapsed_time_at_resumption_;
  return elapsed_time_at_resumption_ + (Clock::now() - resumption_time_);
}

void SuspendableTimer::schedule_callback() {
  resumption_time_ = Clock::now();
  timer_.expires_after(std::chrono::ceil<Clock::duration>(duration_ - elapsed_time_at_resumption_));
  timer_.async_wait(
      [this, weak_callback = std::weak_ptr(callback_)](boost::system::error_code error) {
        if (const auto callback = weak_callback.lock(); callback && !error) {
          cancel();
          (*callback)();
        }
      });
}

}  // namespace parareal
