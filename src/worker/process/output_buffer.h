// Bounds a worker's output, and cuts it into the chunks of a run's log.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace parareal {

// Gets the next chunk of a stream. Bytes before it may have been dropped.
using OutputSink = std::function<void(int64_t end_offset_bytes, std::string text)>;

class OutputBuffer {
 public:
  // Above this, the oldest bytes that are not sent are dropped.
  static constexpr size_t kMaxSizeBytes = size_t{256} << 10;
  static constexpr size_t kMaxChunkSizeBytes = size_t{16} << 10;

  void append_text(std::string_view text);
  bool is_empty() const { return text_.empty(); }
  bool has_line() const { return text_.find('\n') != std::string::npos; }
  // False if the buffer is empty, or has only the first bytes of a UTF-8 character.
  bool has_character() const;
  // Requires !is_empty(). The chunk ends with a line if it can, and else with a UTF-8 character.
  void send_chunk(const OutputSink& sink);

 private:
  std::string text_;
  int64_t end_offset_bytes_ = 0;
};

}  // namespace parareal
