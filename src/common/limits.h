// The stated limits. Input past one is refused with an error that names it.
#pragma once

#include <cstdint>

namespace parareal {

inline constexpr int64_t kMaxStepCount = 1'000'000'000'000;
inline constexpr int kMaxSliceCount = 4096;
// Of a blob that a node may read into memory, such as an input or a part of a bundle.
inline constexpr int64_t kMaxBlobSizeBytes = int64_t{128} << 20;
// Of a state that is an array, which a worker holds in memory.
inline constexpr int64_t kMaxStateArraySizeBytes = int64_t{2} << 30;
// Of any blob. A daemon only streams those above kMaxBlobSizeBytes.
inline constexpr int64_t kMaxStreamedBlobSizeBytes = int64_t{16} << 30;
inline constexpr int kMaxStartedRunCount = 256;  // A soft limit: further runs are queued.
inline constexpr int kMaxPlannedJobCount = 256;
inline constexpr int kMaxUnfinishedRunCount = 20'000;  // Started or queued.
inline constexpr int kMaxNodeCount = 2048;
inline constexpr int kMaxRecordHolderCount = 16;

// Validation allows 120 s, and a worker may also have to wait for a core.
inline constexpr double kDefaultCreateTimeoutS = 600;

}  // namespace parareal
