// The disk space that this node's slices are about to fill with their transfers and tasks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

namespace parareal {

// The number of claimed states, by their run's rank and their size in bytes.
using ClaimedStateCounts = std::map<std::pair<int, int64_t>, int64_t>;

// The share of one slice.
class SpaceClaim {
 public:
  explicit SpaceClaim(ClaimedStateCounts& counts) : counts_(counts) {}
  SpaceClaim(const SpaceClaim&) = delete;
  SpaceClaim& operator=(const SpaceClaim&) = delete;
  ~SpaceClaim() { set_states(0, 0, 0); }

  // `rank` is that of the run's Precedence.
  void set_states(int64_t state_count, int64_t state_size_bytes, int rank) {
    if (state_count_ > 0) {
      counts_[key_] -= state_count_;
      if (counts_[key_] == 0) counts_.erase(key_);
    }
    key_ = {rank, state_size_bytes};
    if (state_count > 0) counts_[key_] += state_count;
    state_count_ = state_count;
  }

  // The claims of the other slices, without those of the runs after `rank`. Each state counts with
  // at most `state_size_bytes`, so that a run with large states cannot block one with small states.
  int64_t count_other_bytes(int64_t state_size_bytes, int rank) const {
    int64_t total_bytes = 0;
    for (const auto& [key, count] : counts_) {
      if (key.first > rank) break;
      total_bytes +=
          (count - (key == key_ ? state_count_ : 0)) * std::min(key.second, state_size_bytes);
    }
    return total_bytes;
  }

 private:
  ClaimedStateCounts& counts_;
  int64_t state_count_ = 0;
  ClaimedStateCounts::key_type key_;
};

}  // namespace parareal
