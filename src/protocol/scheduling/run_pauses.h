// A run whose workers keep dying on every node keeps its priority for slots. So after each further
// death it starts no task on this node for a while, or it would take them back.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "protocol/core/runtime.h"
#include "protocol/core/timing.h"

namespace parareal {

class RunPauses {
 public:
  // The pause grows with the number of such runs, so that their total share of a slot is bounded.
  void record_death(const Runtime& runtime, const std::string& run_id, Duration active_time) {
    std::erase_if(end_times_,
                  [&](const auto& entry) { return runtime.has_elapsed(entry.second, kMaxPause); });
    Instant& end_time = end_times_.try_emplace(run_id, kDistantPast).first->second;
    const Duration pause = kPausePerActiveTime * std::ssize(end_times_) * active_time;
    end_time =
        std::max(end_time, runtime.get_time() + std::min(pause, runtime.get_duration(kMaxPause)));
  }

  bool is_paused(const Runtime& runtime, const std::string& run_id) const {
    const auto entry = end_times_.find(run_id);
    return entry != end_times_.end() && runtime.get_time() < entry->second;
  }

 private:
  static constexpr int kPausePerActiveTime = 4;
  static constexpr Intervals kMaxPause{60};

  std::map<std::string, Instant> end_times_;  // By run ID.
};

}  // namespace parareal
