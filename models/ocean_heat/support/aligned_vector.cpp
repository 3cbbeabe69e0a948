#include "ocean_heat/support/aligned_vector.h"

#include <sys/mman.h>

#include <new>

namespace parareal::ocean_heat {
namespace {

constexpr size_t kHugePageSizeBytes = 2 << 20;

std::align_val_t select_alignment(size_t size_bytes) {
  return std::align_val_t{size_bytes < kHugePageSizeBytes ? kCacheLineSizeBytes
                                                          : kHugePageSizeBytes};
}

}  // namespace

void* allocate_aligned(size_t size_bytes) {
  void* memory = ::operator new(size_bytes, select_alignment(size_bytes));
  // A failure only means that the kernel has no transparent huge pages.
  if (size_bytes >= kHugePageSizeBytes) madvise(memory, size_bytes, MADV_HUGEPAGE);
  return memory;
}

void deallocate_aligned(void* memory, size_t size_bytes) {
  ::operator delete(memory, select_alignment(size_bytes));
}

}  // namespace parareal::ocean_heat
