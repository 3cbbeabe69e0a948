#include "gang/socket_poller.h"

namespace parareal {

void SocketPoller::watch_descriptor(int descriptor, short events,
                                    std::function<void()> handle_event) {
  descriptors_.push_back({descriptor, events, 0});
  handlers_.push_back(std::move(handle_event));
}

void SocketPoller::watch_link(const GangLink& link, std::function<void()> handle_event) {
  watch_descriptor(link.get_descriptor(), link.get_queued_size() > 0 ? POLLIN | POLLOUT : POLLIN,
                   std::move(handle_event));
}

bool SocketPoller::dispatch_events() {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(tick_time_ - Clock::now());
  poll(descriptors_.data(), descriptors_.size(), std::max(0, static_cast<int>(timeout.count())));
  for (size_t index = 0; index < descriptors_.size(); ++index) {
    if (descriptors_[index].revents != 0) handlers_[index]();
  }
  descriptors_.clear();
  handlers_.clear();
  if (Clock::now() < tick_time_) return false;
  tick_time_ = Clock::now() + tick_interval_;
  return true;
}

}  // namespace parareal
