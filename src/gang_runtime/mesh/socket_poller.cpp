#include "gang_runtime/mesh/socket_poller.h"

#include <array>

namespace parareal {

SocketPoller::SocketPoller(std::chrono::microseconds tick_interval)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      tick_interval_(tick_interval),
      tick_time_(Clock::now() + tick_interval) {
  CHECK(epoll_.get() >= 0, "epoll_create1 failed with errno={}", errno);
}

void SocketPoller::watch_descriptor(int descriptor, uint32_t events,
                                    std::function<void()> handle_event) {
  const std::lock_guard lock(mutex_);
  const bool is_new = handlers_.insert_or_assign(descriptor, std::move(handle_event)).second;
  epoll_event event{events, {.fd = descriptor}};
  CHECK(epoll_ctl(epoll_.get(), is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, &event) == 0,
        "epoll_ctl failed for descriptor={} with errno={}", descriptor, errno);
}

void SocketPoller::unwatch_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  if (handlers_.erase(descriptor) > 0) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

std::function<void()> SocketPoller::find_handler(int descriptor) {
  const std::lock_guard lock(mutex_);
  const auto entry = handlers_.find(descriptor);
  return entry != handlers_.end() ? entry->second : nullptr;
}

bool SocketPoller::dispatch_events() {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(tick_time_ - Clock::now());
  std::array<epoll_event, 64> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(),
                                     std::max(0, static_cast<int>(timeout.count())));
  for (int index = 0; index < event_count; ++index) {
    if (const auto handle_event = find_handler(events[index].data.fd)) handle_event();
  }
  if (Clock::now() < tick_time_) return false;
  tick_time_ = Clock::now() + tick_interval_;
  return true;
}

}  // namespace parareal
