// The stated limits. Input past one is refused with an error that names it.
#pragma once

#include <cstdint>

namespace parareal {

inline constexpr int64_t kMaxStepCount = 1'000'000'000'000;
inline constexpr int kMaxSliceCount = 4096;
inline constexpr int64_t kMaxBlobSizeBytes = int64_t{128} << 20;
inline constexpr int kMaxActiveRunCount = 256;
inline constexpr int kMaxUnfinishedRunCount = 20'000;  // Started or queued.
inline constexpr int kMaxNodeCount = 2048;
inline constexpr int kMaxRecordHolderCount = 16;

}  // namespace parareal
