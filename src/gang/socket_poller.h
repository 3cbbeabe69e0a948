// The event loop of a gang's workers.
//
// Asio would keep every socket in its epoll set, so each halo would wake the network thread too.
#pragma once

#include <poll.h>

#include <chrono>
#include <functional>
#include <vector>

#include "gang/gang_link.h"

namespace parareal {

class SocketPoller {
 public:
  explicit SocketPoller(std::chrono::microseconds tick_interval)
      : tick_interval_(tick_interval), tick_time_(Clock::now() + tick_interval) {}

  // Both apply to the next `dispatch_events` only. `events` is a mask of poll(2).
  void watch_descriptor(int descriptor, short events, std::function<void()> handle_event);
  // Watches for input, and for socket space while output is queued.
  void watch_link(const GangLink& link, std::function<void()> handle_event);

  // Waits for an event or the next tick, and calls the handlers. Returns whether a tick is due.
  // Ticks that were missed are not made up for.
  bool dispatch_events();

 private:
  using Clock = std::chrono::steady_clock;

  const std::chrono::microseconds tick_interval_;
  Clock::time_point tick_time_;
  std::vector<pollfd> descriptors_;
  std::vector<std::function<void()>> handlers_;
};

}  // namespace parareal
