#include "worker/process/output_buffer.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "common/utf8.h"

namespace parareal {
namespace {

TEST(OutputBufferTest, ChunksAreValidTextAtTheirOffsetsAndIncludeTheEnd) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  for (const char* unit : {"a line\n", "€"}) {
    OutputBuffer buffer;
    std::string stream;
    int64_t last_offset_bytes = 0;
    const OutputSink check_chunk = [&](int64_t end_offset_bytes, const std::string& text) {
      EXPECT_GE(end_offset_bytes - std::ssize(text), last_offset_bytes);
      EXPECT_EQ(text, stream.substr(end_offset_bytes - text.size(), text.size()));
      EXPECT_TRUE(text.starts_with(unit) && is_valid_utf8(text));
      EXPECT_LE(text.size(), OutputBuffer::kMaxChunkSizeBytes);
      last_offset_bytes = end_offset_bytes;
    };
    for (int index = 0; index < 50; ++index) {
      std::string text = unit;
      for (size_t count = random() % 20000; count > 0; --count) text += unit;
      stream += text;
      buffer.append_text(text);
      buffer.send_chunk(check_chunk);
    }
    const int64_t unsent_offset_bytes = last_offset_bytes;
    while (!buffer.is_empty()) buffer.send_chunk(check_chunk);
    EXPECT_EQ(last_offset_bytes, stream.size());
    EXPECT_LE(last_offset_bytes - unsent_offset_bytes, OutputBuffer::kMaxSizeBytes);
  }
}

TEST(OutputBufferTest, CharacterThatIsWrittenInTwoPartsIsInOneChunk) {
  OutputBuffer buffer;
  std::vector<std::string> chunks;
  const OutputSink add_chunk = [&](int64_t, const std::string& text) { chunks.push_back(text); };
  buffer.append_text("1 \xe2\x82");
  buffer.send_chunk(add_chunk);
  EXPECT_FALSE(buffer.has_character());
  buffer.append_text("\xac");
  buffer.send_chunk(add_chunk);
  EXPECT_EQ(chunks, (std::vector<std::string>{"1 ", "€"}));
}

}  // namespace
}  // namespace parareal
