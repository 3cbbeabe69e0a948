// Structured logs: one JSON object per line.
#pragma once

#include <array>
#include <chrono>
#include <cstdio>
#include <mutex>
#include <string>
#include <string_view>

#include "protocol/core/environment.h"

namespace parareal {

// Indexed by LogLevel.
inline constexpr std::array<std::string_view, 4> kLogLevelNames = {"debug", "info", "warning",
                                                                   "error"};

// Thread-safe.
class Logger {
 public:
  // A persistent fault repeats its warning, which must not fill the disk.
  static constexpr int kMaxWarningCountPerMinute = 120;

  Logger(std::FILE* output, std::string node_name, LogLevel min_level);

  void write_log(LogLevel level, std::string_view message);

 private:
  // Returns false if the line exceeds the rate limit.
  bool admit_warning();

  std::FILE* const output_;
  const std::string node_name_;
  const LogLevel min_level_;

  std::mutex mutex_;  // Guards the members below.
  std::chrono::steady_clock::time_point window_end_time_;
  int window_warning_count_ = 0;
  int64_t suppressed_count_ = 0;
};

}  // namespace parareal
