// Lossless compression of a blob's chunk or a gang's frame; see docs/internals/formats.md.
//
// A smooth field of float64 values shrinks to 55 to 70%; see journal/blob-transfer.md.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "common/result.h"

namespace parareal {

// Both functions access whole words, so the buffer of an encoding is larger than its content.
constexpr size_t get_encoding_buffer_size(size_t chunk_size_bytes) {
  return chunk_size_bytes + chunk_size_bytes / 16 + 16;
}

// Returns the encoding: a prefix of `buffer`, or `chunk` itself if no shorter one exists.
// `buffer` has get_encoding_buffer_size(chunk.size()) bytes.
std::string_view encode_chunk(std::string_view chunk, std::span<char> buffer);

// Fills `chunk` from the first `encoded_size_bytes` of `buffer`, which has
// get_encoding_buffer_size(chunk.size()) bytes. Fails if they are not an encoding of that many
// bytes.
Result<void> decode_chunk(std::span<const char> buffer, size_t encoded_size_bytes,
                          std::span<char> chunk);

}  // namespace parareal
