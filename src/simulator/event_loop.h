// Simulated time, the event log and the first violation of one simulation.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <functional>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "simulator/random.h"

namespace parareal::simulator {

using Action = std::function<void()>;

class EventLoop {
 public:
  // Events are logged to `log_file` unless it is null.
  EventLoop(uint64_t seed, std::FILE* log_file) : random_(seed), log_file_(log_file) {}

  Instant get_time() const { return time_; }
  Random& get_random() { return random_; }
  int64_t get_event_count() const { return event_count_; }

  // Actions that are due at the same time run in the order of these calls.
  void schedule(Duration delay, Action action);
  // Tests `condition` after every event. Returns false on timeout or violation. Not reentrant.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

  bool is_logging() const { return log_file_ != nullptr; }
  template <typename... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_logging()) write_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // The nodes' log messages of kWarning and above, each with its time.
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  void add_warning(const std::string& node_name, std::string_view message) {
    warnings_.push_back(fmt::format("{:.1f} {}: {}", to_seconds(time_), node_name, message));
  }

  // Reports a violation unless `condition` holds. The first one stops the simulation.
  template <typename... Arguments>
  bool require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition && !violation_) {
      violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
      log("VIOLATION {}", *violation_);
    }
    return condition;
  }
  const std::optional<std::string>& get_violation() const { return violation_; }

  // A hash of the time of every event and of every value passed to extend_fingerprint.
  uint64_t get_fingerprint() const { return fingerprint_; }
  void extend_fingerprint(uint64_t value);

 private:
  struct Event {
    Instant time;
    uint64_t sequence_number;
    size_t action_index;
    auto operator<=>(const Event&) const = default;
  };

  void write_line(const std::string& line);

  Random random_;
  std::FILE* log_file_;
  Instant time_{0};
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Kept outside the heap, so that reordering it moves no closure.
  std::vector<Action> actions_;
  std::vector<size_t> free_action_indexes_;
  uint64_t next_sequence_number_ = 0;
  int64_t event_count_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<std::string> warnings_;
  std::optional<std::string> violation_;
};

// Formats as the first 8 hexadecimal digits, and only if the line is logged.
struct ShortDigest {
  const Digest& digest;
};

}  // namespace parareal::simulator

template <>
struct fmt::formatter<parareal::simulator::ShortDigest> : fmt::formatter<std::string> {
  auto format(const parareal::simulator::ShortDigest& value, fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(parareal::format_hex(value.digest.substr(0, 4)),
                                               context);
  }
};
