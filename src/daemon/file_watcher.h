// Reports changes of the content of a few small files.
#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "common/file.h"

namespace parareal {

// Polls on a thread of its own: a network file system has no change events, and may block.
class FileWatcher {
 public:
  // Reads the contents with which the first poll compares.
  explicit FileWatcher(std::vector<std::filesystem::path> paths) : paths_(std::move(paths)) {}

  // `handle_change` is called on the polling thread.
  void start(std::chrono::microseconds period, std::function<void()> handle_change) {
    thread_ = std::jthread(
        [this, period, handle_change = std::move(handle_change)](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any condition;
          while (!condition.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) {
            const std::vector<std::string> contents = read_contents();
            if (std::exchange(contents_, contents) != contents) handle_change();
          }
        });
  }

 private:
  static constexpr size_t kMaxFileSizeBytes = 1 << 20;

  // That of an unreadable file is empty.
  std::vector<std::string> read_contents() const {
    std::vector<std::string> contents;
    contents.reserve(paths_.size());
    for (const std::filesystem::path& path : paths_) {
      const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
      contents.push_back(content ? *content : "");
    }
    return contents;
  }

  const std::vector<std::filesystem::path> paths_;
  std::vector<std::string> contents_ = read_contents();
  std::jthread thread_;
};

}  // namespace parareal
