// An authenticated, ordered stream of bytes between two workers.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/result.h"

namespace parareal {

// No function blocks. After an error the channel is unusable. Not thread-safe.
class ByteChannel {
 public:
  using Buffers = std::array<std::span<const std::byte>, 2>;

  virtual ~ByteChannel() = default;

  // Returns how many leading bytes of `buffers` it has accepted. Also continues earlier writes.
  virtual Result<size_t> write_bytes(Buffers buffers) = 0;
  // The epoll events of the descriptor after which `read_bytes` and then `write_bytes` continue an
  // incomplete write. 0 if the last write was complete.
  virtual uint32_t get_write_events() const = 0;

  // Fills a prefix of `buffer`, which is not empty, and returns its size. Only after a result of 0
  // does further input make the descriptor readable.
  virtual Result<size_t> read_bytes(std::span<std::byte> buffer) = 0;
  // Grows with all input that `read_bytes` has seen, that of a handshake included.
  virtual uint64_t get_received_size() const = 0;
  // Whether `read_bytes` would make progress. May run concurrently with the other functions.
  virtual bool has_input() const = 0;

  virtual int get_descriptor() const = 0;
  // Whether a byte costs more to transfer than to compress.
  virtual bool needs_compression() const { return false; }
};

inline Error make_closed_error() {
  return make_error(ErrorCode::kUnavailable, "it closed its connection");
}

}  // namespace parareal
