// Keeps a run from filling this node's disk again and again with the same slice.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/blobs/blob_table.h"
#include "protocol/core/runtime.h"
#include "protocol/core/timing.h"
#include "protocol/placement/state_space.h"

namespace parareal {

// An attempt lasts until the node leaves the run for lack of disk space. It shares the disk with
// the run's other slices, so it delays the next one only if it got no further than an earlier one.
class SpaceBackoff {
 public:
  // Call these while the first unsaved slice, `slice_index`, is on this node.
  void record_attempt(const Runtime& runtime, int slice_index, int64_t free_bytes) {
    if (slice_index != slice_index_) *this = {};
    slice_index_ = slice_index;
    if (started_at_ == kDistantPast) started_at_ = runtime.get_time();
    max_free_bytes_ = std::max(max_free_bytes_, free_bytes);
    retry_time_ = kDistantPast;
  }
  // `slice_bytes` is the size of the slice's own blobs.
  void record_exhaustion(const Runtime& runtime, int slice_index, int64_t slice_bytes) {
    if (slice_index != slice_index_ || started_at_ == kDistantPast) return;
    if (shared_at_ != kDistantPast) shared_at_ = runtime.get_time();
    const Duration attempt_time = runtime.get_time() - std::exchange(started_at_, kDistantPast);
    if (slice_bytes > max_slice_bytes_) {
      max_slice_bytes_ = slice_bytes;
      return;
    }
    // Other runs may have taken the rest. The margin grows, in case this run has.
    sufficient_bytes_ = slice_bytes * (++repetition_count_ + 3) / 4;
    retry_time_ = runtime.get_time() +
                  std::max(runtime.get_duration(kMinDelay), kDelayPerAttemptTime * attempt_time);
  }
  // The most that the slice had when it filled the disk, or 0.
  int64_t get_max_slice_bytes(int slice_index) const {
    return slice_index == slice_index_ ? max_slice_bytes_ : 0;
  }
  // Call this regularly once get_max_slice_bytes is positive. `is_shared` says whether other runs
  // use a significant part of the disk. Once they no longer do, the slice is tried again.
  void record_sharing(const Runtime& runtime, bool is_shared) {
    if (is_shared) shared_at_ = runtime.get_time();
    if (shared_at_ != kDistantPast && runtime.get_time() < retry_time_ &&
        runtime.has_elapsed(shared_at_, kReleaseTime) && early_retry_count_ < kMaxEarlyRetryCount) {
      ++early_retry_count_;
      retry_time_ = kDistantPast;
    }
  }
  // False once `free_bytes` exceed those of all attempts, or the slice's needs, by some states.
  bool must_wait(const Runtime& runtime, int slice_index, int64_t free_bytes,
                 int64_t state_size_bytes) const {
    return slice_index == slice_index_ && runtime.get_time() < retry_time_ &&
           free_bytes <= max_free_bytes_ + state_size_bytes &&
           free_bytes < sufficient_bytes_ + kRequiredStateCount * state_size_bytes;
  }

 private:
  static constexpr Intervals kMinDelay{600};
  static constexpr int kDelayPerAttemptTime = 8;
  // Until the blobs of a dropped slice have left the disk.
  static constexpr Intervals kReleaseTime{kUnusedBlobLifetime.count + 2};
  // A slice that never fits must not disturb each run of a stream with gaps.
  static constexpr int kMaxEarlyRetryCount = 3;

  int slice_index_ = -1;
  int repetition_count_ = 0;  // Of the attempts that got no further.
  int64_t max_slice_bytes_ = 0;
  int64_t max_free_bytes_ = 0;
  int64_t sufficient_bytes_ = 0;
  int early_retry_count_ = 0;
  // The latest sharing, or a later exhaustion.
  Instant shared_at_ = kDistantPast;
  Instant started_at_ = kDistantPast;  // Of the attempt in progress.
  Instant retry_time_ = kDistantPast;
};

}  // namespace parareal
