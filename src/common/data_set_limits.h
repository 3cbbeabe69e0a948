// The stated limits and defaults of data sets.
#pragma once

#include <algorithm>
#include <cstddef>

#include "common/limits.h"

namespace parareal {

inline constexpr int kMinPartCopyCount = 2;
inline constexpr int kMinDefaultPartCopyCount = 3;
inline constexpr int kMaxPartCopyCount = 16;
inline constexpr size_t kMaxDataSetNameSizeBytes = 128;
inline constexpr size_t kMaxDataSetBlobCount = 65'536;
inline constexpr size_t kMaxDataSetDescriptionSizeBytes = 256 << 10;
inline constexpr size_t kMaxStoredBlobCount = 64;  // Of one request.
inline constexpr size_t kMaxJobDataSetCount = 16;

// One more than the disks whose loss a run's record can survive among that many storage nodes.
constexpr int get_default_part_copy_count(int node_count) {
  return std::max(kMinDefaultPartCopyCount, std::min(node_count, kMaxRecordHolderCount) / 2 + 1);
}

}  // namespace parareal
