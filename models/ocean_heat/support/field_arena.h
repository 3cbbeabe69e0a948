#pragma once

#include <cstddef>
#include <memory>

namespace parareal::ocean_heat {

// Temporary, uninitialized memory for one solve's fields. Each thread keeps its latest arena's
// memory for the next one, of any instance, which saves the page faults.
class FieldArena {
 public:
  // Only the pages that are used take physical memory.
  explicit FieldArena(size_t capacity_bytes);
  ~FieldArena();
  FieldArena(const FieldArena&) = delete;
  FieldArena& operator=(const FieldArena&) = delete;

  // The result starts on a cache line, and takes whole cache lines of the capacity.
  template <typename Value>
  Value* allocate_values(size_t count) {
    return static_cast<Value*>(allocate_bytes(count * sizeof(Value)));
  }

 private:
  struct Deleter {
    size_t size_bytes;
    void operator()(void* memory) const;
  };
  using Memory = std::unique_ptr<void, Deleter>;

  void* allocate_bytes(size_t size_bytes);

  static thread_local Memory spare_memory_;
  Memory memory_;
  size_t used_size_bytes_ = 0;
};

}  // namespace parareal::ocean_heat
