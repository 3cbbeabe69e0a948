// The event loop of a gang's workers.
//
// Asio would keep every socket in its epoll set, so each halo would wake the network thread too.
#pragma once

#include <sys/epoll.h>

#include <chrono>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "common/file.h"

namespace parareal {

class SocketPoller {
 public:
  explicit SocketPoller(std::chrono::microseconds tick_interval);

  // Has `handle_event` called while one of the epoll `events` holds, and sometimes spuriously.
  // Replaces the previous call for `descriptor`. Any thread may call both functions.
  void watch_descriptor(int descriptor, uint32_t events, std::function<void()> handle_event);
  // Call it before `descriptor` is closed.
  void unwatch_descriptor(int descriptor);

  // Waits for an event or the next tick, and calls the handlers. Returns whether a tick is due.
  // Ticks that were missed are not made up for.
  bool dispatch_events();

 private:
  using Clock = std::chrono::steady_clock;

  std::function<void()> find_handler(int descriptor);

  const FileDescriptor epoll_;
  const std::chrono::microseconds tick_interval_;
  Clock::time_point tick_time_;
  std::mutex mutex_;  // Guards `handlers_`.
  std::unordered_map<int, std::function<void()>> handlers_;
};

}  // namespace parareal
