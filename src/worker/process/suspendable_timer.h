// A timer whose clock stops while it is suspended.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <memory>

namespace parareal {

using Seconds = std::chrono::duration<double>;

// Use it on `executor` only. Destroying it cancels it.
class SuspendableTimer {
 public:
  explicit SuspendableTimer(const boost::asio::any_io_executor& executor) : timer_(executor) {}

  // Replaces the previous deadline, and keeps a suspension. `callback` may destroy the timer.
  void start(Seconds duration, std::function<void()> callback);
  void cancel() { callback_ = nullptr; }
  void suspend();
  void resume();
  bool is_suspended() const { return is_suspended_; }

  // The unsuspended time since `start`.
  Seconds get_elapsed_time() const;

 private:
  using Clock = std::chrono::steady_clock;

  void schedule_callback();

  boost::asio::steady_timer timer_;
  // The pending wait refers to it weakly, since Asio cannot cancel a wait that has just expired.
  std::shared_ptr<std::function<void()>> callback_;
  Seconds duration_{};
  Seconds elapsed_time_at_resumption_{};
  Clock::time_point resumption_time_;
  bool is_suspended_ = false;
};

}  // namespace parareal
