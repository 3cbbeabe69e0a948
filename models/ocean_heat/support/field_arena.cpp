#include "ocean_heat/support/field_arena.h"

#include <utility>

#include "common/check.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {
namespace {

constexpr size_t kMaxSpareSizeBytes = size_t{160} << 20;

}  // namespace

thread_local FieldArena::Memory FieldArena::spare_memory_;

void FieldArena::Deleter::operator()(void* memory) const { deallocate_aligned(memory, size_bytes); }

FieldArena::FieldArena(size_t capacity_bytes) : memory_(std::move(spare_memory_)) {
  if (memory_ == nullptr || memory_.get_deleter().size_bytes < capacity_bytes) {
    memory_ = Memory(allocate_aligned(capacity_bytes), {capacity_bytes});
  }
}

FieldArena::~FieldArena() {
  if (memory_.get_deleter().size_bytes <= kMaxSpareSizeBytes) spare_memory_ = std::move(memory_);
}

void* FieldArena::allocate_bytes(size_t size_bytes) {
  void* result = static_cast<std::byte*>(memory_.get()) + used_size_bytes_;
  used_size_bytes_ +=
      (size_bytes + kCacheLineSizeBytes - 1) / kCacheLineSizeBytes * kCacheLineSizeBytes;
  CHECK(used_size_bytes_ <= memory_.get_deleter().size_bytes,
        "used_size_bytes={} exceeds the arena's capacity_bytes={}", used_size_bytes_,
        memory_.get_deleter().size_bytes);
  return result;
}

}  // namespace parareal::ocean_heat
