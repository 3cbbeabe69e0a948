// What every protocol component shares: the environment, time, randomness and deferred calls.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <utility>

#include "protocol/core/environment.h"
#include "protocol/core/node_config.h"
#include "protocol/core/timing.h"

namespace parareal {

using Callback = std::function<void()>;

// Makes callbacks that do nothing once their owner, which has this as a member, is destroyed.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  template <typename Function>
  auto wrap(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto&&... arguments) {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

class Runtime {
 public:
  Runtime(NodeConfig config, Environment& environment)
      : config_(std::move(config)), environment_(environment), random_(config_.random_seed) {}

  const NodeConfig& get_config() const { return config_; }
  const std::string& get_name() const { return config_.name; }
  bool is_compute_node() const { return config_.role == pb::NODE_ROLE_COMPUTE; }
  Environment& get_environment() const { return environment_; }

  // Constant during one event.
  Instant get_time() const { return time_; }
  Duration get_duration(Intervals intervals) const {
    return std::chrono::duration_cast<Duration>(config_.heartbeat_interval * intervals.count);
  }
  bool has_elapsed(Instant since, Intervals intervals) const {
    return time_ - since >= get_duration(intervals);
  }
  // Returns true, and restarts the timer `last_time`, if `period` has elapsed since it.
  bool restart_if_elapsed(Instant& last_time, Intervals period) const {
    // Ticks jitter, so a period that is almost over must not wait for another tick.
    if (!has_elapsed(last_time, {period.count - kTickPeriod.count / 4})) return false;
    last_time = time_;
    return true;
  }

  int64_t get_steady_time_ms() const { return time_ / std::chrono::milliseconds(1); }

  // Never 0.
  uint64_t generate_id() { return random_() | 1; }
  size_t pick_index(size_t count) { return random_() % count; }

  // Runs `callback` before the current event ends, and outside every other callback.
  void defer(Callback callback) { deferred_.push_back(std::move(callback)); }

  // Runs `handler` and then everything that it deferred.
  template <typename Handler>
  void process_event(Handler&& handler) {
    time_ = environment_.get_time();
    if (!is_stopped_) handler();
    while (!deferred_.empty() && !is_stopped_) {
      const Callback callback = std::move(deferred_.front());
      deferred_.pop_front();
      callback();
    }
  }

  // Ignores all later events.
  void halt() { is_stopped_ = true; }
  void stop(const std::string& reason) {
    if (!std::exchange(is_stopped_, true)) environment_.stop_node(reason);
  }

  template <typename... Arguments>
  void write_log(LogLevel level, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) const {
    environment_.write_log(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  NodeConfig config_;
  Environment& environment_;
  std::mt19937_64 random_;
  Instant time_ = environment_.get_time();
  std::deque<Callback> deferred_;
  bool is_stopped_ = false;
};

// Coalesces any number of requests within one event into one deferred call.
class DeferredCall {
 public:
  DeferredCall(Runtime& runtime, Callback callback)
      : runtime_(runtime), callback_(std::move(callback)) {}

  void request() {
    if (std::exchange(is_requested_, true)) return;
    runtime_.defer(guard_.wrap([this] {
      is_requested_ = false;
      callback_();
    }));
  }

  // A callback that calls `request`, and is safe to keep after this object is destroyed.
  Callback make_requester() {
    return guard_.wrap([this] { request(); });
  }

 private:
  Runtime& runtime_;
  Callback callback_;
  bool is_requested_ = false;
  CallbackGuard guard_;
};

}  // namespace parareal
