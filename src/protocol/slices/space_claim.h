// The disk space that this node's slices are about to fill with their transfers and tasks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace parareal {

// The number of claimed states, by their size in bytes.
using ClaimedStateCounts = std::map<int64_t, int64_t>;

// The share of one slice.
class SpaceClaim {
 public:
  explicit SpaceClaim(ClaimedStateCounts& counts) : counts_(counts) {}
  SpaceClaim(const SpaceClaim&) = delete;
  SpaceClaim& operator=(const SpaceClaim&) = delete;
  ~SpaceClaim() { set_states(0, 0); }

  void set_states(int64_t state_count, int64_t state_size_bytes) {
    if (state_count_ > 0) {
      counts_[state_size_bytes_] -= state_count_;
      if (counts_[state_size_bytes_] == 0) counts_.erase(state_size_bytes_);
    }
    if (state_count > 0) counts_[state_size_bytes] += state_count;
    state_count_ = state_count;
    state_size_bytes_ = state_size_bytes;
  }

  // The claims of the other slices. Each state counts with at most `state_size_bytes`, so that a
  // run with large states cannot block one with small states.
  int64_t count_other_bytes(int64_t state_size_bytes) const {
    int64_t total_bytes = -state_count_ * std::min(state_size_bytes_, state_size_bytes);
    for (const auto& [size_bytes, count] : counts_)
      total_bytes += count * std::min(size_bytes, state_size_bytes);
    return total_bytes;
  }

 private:
  ClaimedStateCounts& counts_;
  int64_t state_count_ = 0;
  int64_t state_size_bytes_ = 0;
};

}  // namespace parareal
