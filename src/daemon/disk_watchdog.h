// Detects a disk whose operations block or keep failing.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace parareal {

// Counts ticks and not time, so that a pause of the whole process is no hang.
class DiskWatchdog {
 public:
  // Called once per tick. The value changes regularly unless the probed thread is blocked.
  using ProgressReader = std::function<int64_t()>;

  explicit DiskWatchdog(int64_t timeout_tick_count) : timeout_tick_count_(timeout_tick_count) {}

  void add_probe(ProgressReader read_progress) {
    add_probe(std::move(read_progress), timeout_tick_count_);
  }
  void add_probe(ProgressReader read_progress, int64_t timeout_tick_count) {
    probes_.push_back({std::move(read_progress), timeout_tick_count});
  }
  bool is_disk_hung() const { return is_disk_hung_; }

  void handle_tick() {
    is_disk_hung_ = false;
    for (Probe& probe : probes_) {
      const int64_t progress = probe.read_progress();
      probe.blocked_tick_count = progress == probe.progress ? probe.blocked_tick_count + 1 : 0;
      probe.progress = progress;
      is_disk_hung_ |= probe.blocked_tick_count >= probe.timeout_tick_count;
    }
  }

 private:
  struct Probe {
    ProgressReader read_progress;
    int64_t timeout_tick_count;
    int64_t progress = 0;
    int64_t blocked_tick_count = 0;
  };

  const int64_t timeout_tick_count_;
  std::vector<Probe> probes_;
  bool is_disk_hung_ = false;
};

}  // namespace parareal
