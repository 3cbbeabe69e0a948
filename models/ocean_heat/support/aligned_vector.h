#pragma once

#include <cstddef>
#include <vector>

namespace parareal::ocean_heat {

inline constexpr size_t kCacheLineSizeBytes = 64;

// Returns memory that starts on a cache line. A large allocation asks for transparent huge pages.
void* allocate_aligned(size_t size_bytes);
void deallocate_aligned(void* memory, size_t size_bytes);

template <typename Value>
struct AlignedAllocator {
  using value_type = Value;

  Value* allocate(size_t count) {
    return static_cast<Value*>(allocate_aligned(count * sizeof(Value)));
  }
  void deallocate(Value* values, size_t count) {
    deallocate_aligned(values, count * sizeof(Value));
  }
  bool operator==(const AlignedAllocator&) const = default;
};

template <typename Value>
using AlignedVector = std::vector<Value, AlignedAllocator<Value>>;

}  // namespace parareal::ocean_heat
