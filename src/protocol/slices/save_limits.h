// How far beyond a run's saved slices the compute nodes go.
#pragma once

#include <algorithm>
#include <cstdint>

namespace parareal {

inline constexpr int kMaxBacklogSliceCount = 256;

// The most accepted slices that exist on compute nodes alone. The chain waits beyond them.
inline int get_backlog_slice_count(int64_t state_size_bytes) {
  constexpr int64_t kMaxSizeBytes = int64_t{2} << 30;
  return std::clamp<int64_t>(kMaxSizeBytes / std::max<int64_t>(state_size_bytes, 1), 8,
                             kMaxBacklogSliceCount);
}

// The first slices of the backlog, which alone ask the storage nodes for copies.
inline int get_save_window_slice_count(int64_t state_size_bytes) {
  constexpr int64_t kMaxSizeBytes = int64_t{256} << 20;
  return std::clamp<int64_t>(kMaxSizeBytes / std::max<int64_t>(state_size_bytes, 1), 4, 64);
}

}  // namespace parareal
