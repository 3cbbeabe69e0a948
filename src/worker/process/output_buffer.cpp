#include "worker/process/output_buffer.h"

#include <algorithm>
#include <bit>

namespace parareal {
namespace {

constexpr size_t kMaxContinuationByteCount = 3;

// The size of `text` without any first bytes of a UTF-8 character at its end.
size_t count_complete_bytes(std::string_view text) {
  for (size_t count = 1; count <= std::min(kMaxContinuationByteCount, text.size()); ++count) {
    const size_t one_count = std::countl_one(static_cast<unsigned char>(text[text.size() - count]));
    if (one_count != 1) return one_count > count ? text.size() - count : text.size();
  }
  return text.size();
}

// Returns the end of the last line in the first `size_bytes` of `text`, or else of a character.
size_t find_chunk_end(std::string_view text, size_t size_bytes) {
  if (const size_t index = text.rfind('\n', size_bytes - 1); index != std::string_view::npos)
    return index + 1;
  if (size_bytes >= text.size()) {
    const size_t complete_size_bytes = count_complete_bytes(text);
    return complete_size_bytes > 0 ? complete_size_bytes : text.size();
  }
  for (size_t count = 0; count < kMaxContinuationByteCount && (text[size_bytes] & 0xC0) == 0x80;
       ++count) {
    --size_bytes;
  }
  return size_bytes;
}

}  // namespace

void OutputBuffer::append_text(std::string_view text) {
  end_offset_bytes_ += std::ssize(text);
  text_ += text;
  // Dropping whole chunks keeps the cost per byte constant.
  while (text_.size() > kMaxSizeBytes) text_.erase(0, find_chunk_end(text_, kMaxChunkSizeBytes));
}

bool OutputBuffer::has_character() const { return count_complete_bytes(text_) > 0; }

void OutputBuffer::send_chunk(const OutputSink& sink) {
  std::string chunk = text_.substr(0, find_chunk_end(text_, kMaxChunkSizeBytes));
  text_.erase(0, chunk.size());
  sink(end_offset_bytes_ - std::ssize(text_), std::move(chunk));
}

}  // namespace parareal
