// The stated limits and defaults of data sets.
#pragma once

#include <cstddef>

namespace parareal {

inline constexpr int kMinPartCopyCount = 2;
inline constexpr int kDefaultPartCopyCount = 3;
inline constexpr int kMaxPartCopyCount = 16;
inline constexpr size_t kMaxDataSetNameSizeBytes = 128;
inline constexpr size_t kMaxDataSetBlobCount = 65'536;
inline constexpr size_t kMaxDataSetDescriptionSizeBytes = 256 << 10;
inline constexpr size_t kMaxStoredBlobCount = 64;  // Of one request.
inline constexpr size_t kMaxJobDataSetCount = 16;

}  // namespace parareal
