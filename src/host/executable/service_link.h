// The host's end of the channel. If the service is gone, each function ends the process.
#pragma once

#include <poll.h>
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <mutex>

#include "common/input_spinner.h"
#include "host/channel.h"

namespace parareal::host {

// The holder of the channel and its transfer buffer. A model may make callbacks on several threads,
// and those of a thread that outlives a call wait for the next call.
class ServiceLink {
 public:
  // Sends `message` and returns the service's answer or next call.
  Message exchange_messages(const Message& message) const {
    write_message(message);
    wait_for_posted_messages(0);
    return read_message();
  }

  // Sends a gang's callback without awaiting its status, which saves two wake-ups. Returns the last
  // status that has arrived: once a function of a gang has failed, so do all later ones.
  int32_t post_message(const Message& message) const {
    write_message(message);
    ++posted_count;
    if (message.kind != MessageKind::kReportWork) buffer_user_count = posted_count;
    wait_for_posted_messages(kMaxPostedCount);
    read_arrived_answers();
    return posted_status;
  }

  // Returns the status of the last posted message. A spin saves the wake-up after a short wait.
  int32_t wait_for_status(bool may_spin) const {
    static InputSpinner spinner;
    if (may_spin) spinner.spin_for_input(read_arrived_answers);
    wait_for_posted_messages(0);
    return posted_status;
  }

  void reset_posted_status() const { posted_status = 0; }

  std::byte* map_transfer_buffer(int64_t size_bytes) const {
    static auto* const kBuffer = new SharedBuffer(kTransferBufferDescriptor);
    if (buffer_user_count > 0) wait_for_posted_messages(posted_count - buffer_user_count);
    return check_mapping(kBuffer->map_bytes(size_bytes));
  }

  template <typename Element>
  static Element* check_mapping(Element* address) {
    if (address != nullptr) return address;
    std::perror("cannot map the memory that the model shares with the service");
    std::_Exit(EXIT_FAILURE);
  }

 private:
  // Their answers must fit in the socket's buffer.
  static constexpr int kMaxPostedCount = 16;

  static void write_message(const Message& message) {
    if (!send_message(kSocketDescriptor, message, measure_cpu_time_ns())) std::_Exit(EXIT_FAILURE);
  }

  static Message read_message() {
    std::optional<Message> message = receive_message(kSocketDescriptor);
    if (!message) std::_Exit(EXIT_FAILURE);
    return *std::move(message);
  }

  // Returns whether all posted messages are answered.
  static bool read_arrived_answers() {
    pollfd request{kSocketDescriptor, POLLIN, 0};
    while (posted_count > 0 && poll(&request, 1, /*timeout=*/0) > 0)
      wait_for_posted_messages(posted_count - 1);
    return posted_count == 0;
  }

  static void wait_for_posted_messages(int max_remaining_count) {
    for (; posted_count > max_remaining_count; --posted_count) {
      posted_status = read_message().get_int32(0);
      buffer_user_count = std::max(buffer_user_count - 1, 0);
    }
  }

  static int64_t measure_cpu_time_ns() {
    timespec own_time{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &own_time);
    rusage children{};
    getrusage(RUSAGE_CHILDREN, &children);
    return (own_time.tv_sec + children.ru_utime.tv_sec + children.ru_stime.tv_sec) * 1'000'000'000 +
           (children.ru_utime.tv_usec + children.ru_stime.tv_usec) * 1000 + own_time.tv_nsec;
  }

  static inline std::mutex channel_mutex;   // Also guards the three members below.
  static inline int posted_count = 0;       // Of unanswered messages.
  static inline int buffer_user_count = 0;  // Of those, up to the last with data.
  static inline int32_t posted_status = 0;
  const std::lock_guard<std::mutex> lock_{channel_mutex};
};

}  // namespace parareal::host
