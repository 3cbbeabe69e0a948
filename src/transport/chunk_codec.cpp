#include "transport/chunk_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

namespace parareal {
namespace {

using Word = uint64_t;

// Two words share one byte that holds the sizes of their residuals.
constexpr size_t kPairSizeBytes = 2 * sizeof(Word);
constexpr unsigned kSizeBitCount = 4;
constexpr unsigned kSizeMask = 0xf;

// Element n keeps the n low bytes of a word.
constexpr auto kResidualMasks = [] {
  std::array<Word, sizeof(Word) + 1> masks{};
  for (size_t size = 1; size < masks.size(); ++size) masks[size] = masks[size - 1] << 8 | 0xff;
  return masks;
}();

Word load_word(const char* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

void store_word(Word word, char* bytes) { std::memcpy(bytes, &word, sizeof(word)); }

// Maps a sequence of words to its fourth differences modulo 2^64, and back. Doubles with equal
// exponents are linear in their bit patterns, so this predicts each by a cubic polynomial.
class DifferenceFilter {
 public:
  Word differentiate(Word word) {
    for (Word& previous : previous_) word -= std::exchange(previous, word);
    return word;
  }
  Word integrate(Word word) {
    for (Word& previous : previous_) word = previous += word;
    return word;
  }

 private:
  std::array<Word, 4> previous_{};
};

// Moves the sign to the lowest bit, so that small differences of either sign have leading zeros.
Word encode_zigzag(Word word) { return word << 1 ^ -(word >> 63); }
Word decode_zigzag(Word word) { return word >> 1 ^ -(word & 1); }

Error make_decoding_error(size_t encoded_size_bytes, size_t chunk_size_bytes) {
  return make_error(ErrorCode::kInvalidArgument,
                    "a frame of size_bytes={} does not encode a chunk of size_bytes={}",
                    encoded_size_bytes, chunk_size_bytes);
}

}  // namespace

std::string_view encode_chunk(std::string_view chunk, std::span<char> buffer) {
  const size_t pair_count = chunk.size() / kPairSizeBytes;
  size_t offset = pair_count;
  DifferenceFilter filter;
  const auto append_residual = [&](const char* word) {
    const Word residual = encode_zigzag(filter.differentiate(load_word(word)));
    const size_t size_bytes = (std::bit_width(residual) + 7) / 8;
    store_word(residual, &buffer[offset]);
    offset += size_bytes;
    return size_bytes;
  };
  for (size_t index = 0; index < pair_count; ++index) {
    const char* pair = &chunk[index * kPairSizeBytes];
    const size_t first_size = append_residual(pair);
    const size_t second_size = append_residual(pair + sizeof(Word));
    buffer[index] = static_cast<char>(first_size | second_size << kSizeBitCount);
  }
  offset += chunk.copy(&buffer[offset], kPairSizeBytes, pair_count * kPairSizeBytes);
  return offset < chunk.size() ? std::string_view(buffer.data(), offset) : chunk;
}

Result<void> decode_chunk(std::span<const char> buffer, size_t encoded_size_bytes,
                          std::span<char> chunk) {
  if (encoded_size_bytes == chunk.size()) {
    std::ranges::copy(buffer.first(chunk.size()), chunk.begin());
    return {};
  }
  const size_t pair_count = chunk.size() / kPairSizeBytes;
  size_t offset = pair_count;
  DifferenceFilter filter;
  const auto restore_word = [&](size_t size_bytes, char* word) {
    const Word residual = load_word(&buffer[offset]) & kResidualMasks[size_bytes];
    store_word(filter.integrate(decode_zigzag(residual)), word);
    offset += size_bytes;
  };
  // No size exceeds a word, so `offset` stays within `buffer` whatever its content.
  for (size_t index = 0; index < pair_count; ++index) {
    const auto sizes = static_cast<unsigned char>(buffer[index]);
    const size_t first_size = sizes & kSizeMask;
    const size_t second_size = sizes >> kSizeBitCount;
    if (std::max(first_size, second_size) > sizeof(Word)) {
      return make_decoding_error(encoded_size_bytes, chunk.size());
    }
    char* pair = &chunk[index * kPairSizeBytes];
    restore_word(first_size, pair);
    restore_word(second_size, pair + sizeof(Word));
  }
  const std::span tail = chunk.subspan(pair_count * kPairSizeBytes);
  if (offset + tail.size() != encoded_size_bytes) {
    return make_decoding_error(encoded_size_bytes, chunk.size());
  }
  std::ranges::copy(buffer.subspan(offset, tail.size()), tail.begin());
  return {};
}

}  // namespace parareal
