// The host's end of the channel. If the service is gone, each function ends the process.
#pragma once

#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <mutex>

#include "host/channel.h"

namespace parareal::host {

// The holder of the channel and its transfer buffer. A model may make callbacks on several threads,
// and those of a thread that outlives a call wait for the next call.
class ServiceLink {
 public:
  // Sends `message` and returns the service's next one.
  Message exchange_messages(const Message& message) const {
    if (!send_message(kSocketDescriptor, message, measure_cpu_time_ns())) std::_Exit(EXIT_FAILURE);
    std::optional<Message> reply = receive_message(kSocketDescriptor);
    if (!reply) std::_Exit(EXIT_FAILURE);
    return *std::move(reply);
  }

  std::byte* map_transfer_buffer(int64_t size_bytes) const {
    static auto* const kBuffer = new SharedBuffer(kTransferBufferDescriptor);
    return check_mapping(kBuffer->map_bytes(size_bytes));
  }

  template <typename Element>
  static Element* check_mapping(Element* address) {
    if (address != nullptr) return address;
    std::perror("cannot map the memory that the model shares with the service");
    std::_Exit(EXIT_FAILURE);
  }

 private:
  static int64_t measure_cpu_time_ns() {
    timespec own_time{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &own_time);
    rusage children{};
    getrusage(RUSAGE_CHILDREN, &children);
    return (own_time.tv_sec + children.ru_utime.tv_sec + children.ru_stime.tv_sec) * 1'000'000'000 +
           (children.ru_utime.tv_usec + children.ru_stime.tv_usec) * 1000 + own_time.tv_nsec;
  }

  static inline std::mutex channel_mutex;
  const std::lock_guard<std::mutex> lock_{channel_mutex};
};

}  // namespace parareal::host
