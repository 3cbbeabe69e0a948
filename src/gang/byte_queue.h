// A contiguous first-in, first-out buffer that reuses its memory.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>

namespace parareal {

// The front stays aligned for doubles as long as only multiples of 8 bytes are consumed.
class ByteQueue {
 public:
  std::span<const std::byte> get_bytes() const { return {storage_.get() + begin_, get_size()}; }
  size_t get_size() const { return end_ - begin_; }

  // Returns at least `min_size_bytes` of space at the back, for `commit`. Invalidates earlier
  // spans.
  std::span<std::byte> reserve(size_t min_size_bytes) {
    if (capacity_ - end_ < min_size_bytes) {
      const std::span bytes = get_bytes();
      std::unique_ptr<std::byte[]> previous_storage;
      // The slack keeps the cost of moving the content linear.
      if (const size_t capacity = 2 * bytes.size() + min_size_bytes; capacity > capacity_) {
        previous_storage = std::move(storage_);
        storage_ = std::make_unique_for_overwrite<std::byte[]>(capacity);
        capacity_ = capacity;
      }
      if (bytes.data() != storage_.get()) std::copy(bytes.begin(), bytes.end(), storage_.get());
      begin_ = 0;
      end_ = bytes.size();
    }
    return {storage_.get() + end_, capacity_ - end_};
  }
  void commit(size_t size_bytes) { end_ += size_bytes; }

  void append(std::span<const std::byte> bytes) {
    std::copy(bytes.begin(), bytes.end(), reserve(bytes.size()).data());
    commit(bytes.size());
  }

  // The consumed bytes stay readable until the next `reserve` or `append`.
  void consume(size_t size_bytes) {
    begin_ += size_bytes;
    if (begin_ == end_) begin_ = end_ = 0;
  }

 private:
  std::unique_ptr<std::byte[]> storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace parareal
