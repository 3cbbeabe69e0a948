// Limits the duration of a validation's probes, without interrupting a model that writes a file.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <set>

namespace parareal {

class ProbeWatchdog {
 public:
  // Starts the timeout. Files in `temporary_directory` do not count, since no other worker reads
  // them.
  ProbeWatchdog(std::filesystem::path model_directory, std::filesystem::path temporary_directory);

  std::chrono::steady_clock::time_point get_deadline() const { return deadline_; }
  // Calls `run_probe`. If it is still running at the deadline, another thread calls
  // `handle_timeout`, unless the model has since added a path to the model directory or has another
  // file open for writing: the run would read the incomplete file that a killed model leaves.
  void watch_probe(const std::function<void()>& run_probe,
                   const std::function<void()>& handle_timeout) const;

 private:
  std::set<std::filesystem::path> list_directory_paths() const;
  std::set<std::filesystem::path> list_output_paths() const;

  const std::filesystem::path model_directory_;
  const std::filesystem::path temporary_directory_;
  const std::set<std::filesystem::path> directory_paths_ = list_directory_paths();
  const std::set<std::filesystem::path> output_paths_ = list_output_paths();
  const std::chrono::steady_clock::time_point deadline_;
};

}  // namespace parareal
