// Reports when a node has had no work for a timeout.
#pragma once

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <utility>

namespace parareal {

class IdleMonitor {
 public:
  using Clock = std::chrono::steady_clock;

  // The value of `get_slot_time_s` changes while any slot is in use. `poll_other_work` returns
  // whether the node has work that needs no slot, or had it since the previous call.
  IdleMonitor(boost::asio::io_context& loop, Clock::duration timeout,
              std::function<double()> get_slot_time_s, std::function<bool()> poll_other_work,
              std::function<void()> handle_timeout)
      : timer_(loop),
        timeout_(timeout),
        get_slot_time_s_(std::move(get_slot_time_s)),
        poll_other_work_(std::move(poll_other_work)),
        handle_timeout_(std::move(handle_timeout)) {
    poll_slot_time();
  }

 private:
  static constexpr Clock::duration kMaxPollInterval = std::chrono::seconds(1);

  // Counts polls instead of elapsed time, so that a pause of the process is no idle time.
  void poll_slot_time() {
    const double slot_time_s = get_slot_time_s_();
    if (std::exchange(slot_time_s_, slot_time_s) != slot_time_s) idle_duration_ = {};
    if (poll_other_work_()) idle_duration_ = {};
    if (idle_duration_ >= timeout_) return handle_timeout_();
    const Clock::duration interval = std::min(timeout_ / 4, kMaxPollInterval);
    idle_duration_ += interval;
    timer_.expires_after(interval);
    timer_.async_wait([this](boost::system::error_code error) {
      if (!error) poll_slot_time();
    });
  }

  boost::asio::steady_timer timer_;
  const Clock::duration timeout_;
  const std::function<double()> get_slot_time_s_;
  const std::function<bool()> poll_other_work_;
  const std::function<void()> handle_timeout_;
  double slot_time_s_ = 0;
  Clock::duration idle_duration_{};
};

}  // namespace parareal
