// One request's share of the memory that a server allows for one kind of buffer.
#pragma once

#include <cstdint>

#include "api/limits.h"

namespace parareal::api {

class BufferReservation {
 public:
  // `total_size_bytes` is the sum of the server's reservations, and outlives this one.
  explicit BufferReservation(uint64_t& total_size_bytes,
                             uint64_t max_total_size_bytes = kMaxReservedBufferSizeBytes)
      : total_size_bytes_(total_size_bytes), max_total_size_bytes_(max_total_size_bytes) {}
  BufferReservation(const BufferReservation&) = delete;
  BufferReservation& operator=(const BufferReservation&) = delete;
  ~BufferReservation() { total_size_bytes_ -= size_bytes_; }

  // Returns whether the caller may hold `size_bytes` in all until this object is destroyed.
  [[nodiscard]] bool try_reserve(uint64_t size_bytes) {
    if (size_bytes <= kMaxUnreservedBufferSizeBytes || size_bytes <= size_bytes_) return true;
    if (total_size_bytes_ + (size_bytes - size_bytes_) > max_total_size_bytes_) return false;
    total_size_bytes_ += size_bytes - size_bytes_;
    size_bytes_ = size_bytes;
    return true;
  }

 private:
  uint64_t& total_size_bytes_;
  uint64_t max_total_size_bytes_;
  uint64_t size_bytes_ = 0;
};

}  // namespace parareal::api
