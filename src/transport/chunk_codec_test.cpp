#include "transport/chunk_codec.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

#include "storage/test_support.h"

namespace parareal {
namespace {

using namespace std::string_literals;

template <typename Value>
std::string get_bytes(const std::vector<Value>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)};
}

std::string encode(const std::string& chunk) {
  std::vector<char> buffer(get_encoding_buffer_size(chunk.size()));
  return std::string(encode_chunk(chunk, buffer));
}

Result<std::string> decode(const std::string& encoding, size_t chunk_size_bytes) {
  std::vector<char> buffer(get_encoding_buffer_size(chunk_size_bytes), '\x88');
  std::ranges::copy(encoding, buffer.begin());
  std::string chunk(chunk_size_bytes, '\0');
  RETURN_IF_ERROR(decode_chunk(buffer, encoding.size(), chunk));
  return chunk;
}

TEST(ChunkCodecTest, EncodingHasTheDocumentedBytes) {
  // The fourth differences are 100, -300, 300 and -100.
  const std::string chunk = get_bytes(std::vector<uint64_t>(6, 100));
  const std::string encoding = "\x21\x12\x00\xc8\x57\x02\x58\x02\xc7"s;
  EXPECT_EQ(encode(chunk), encoding);
  EXPECT_EQ(*decode(encoding, chunk.size()), chunk);
}

TEST(ChunkCodecTest, SmoothFieldShrinksAndKeepsEveryBit) {
  std::vector<double> values(4096);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = 10 * std::sin(static_cast<double>(index) / 100);
  }
  values[7] = -0.0;
  values[8] = std::bit_cast<double>(uint64_t{0xfff0'0000'0000'0001});  // A signalling NaN.
  values[9] = std::numeric_limits<double>::denorm_min();
  const std::string chunk = get_bytes(values);
  EXPECT_LT(encode(chunk).size(), chunk.size() * 2 / 3);
  EXPECT_EQ(*decode(encode(chunk), chunk.size()), chunk);
}

TEST(ChunkCodecTest, ResidualsOfEverySizeSurviveARoundTrip) {
  std::mt19937_64 generator(1);
  for (int shift = 0; shift < 64; ++shift) {
    std::vector<uint64_t> words(64);
    for (uint64_t& word : words) word = generator() >> shift;
    const std::string chunk = get_bytes(words);
    EXPECT_EQ(*decode(encode(chunk), chunk.size()), chunk) << shift;
  }
}

TEST(ChunkCodecTest, IncompressibleChunkIsItsOwnEncoding) {
  for (const std::string& chunk : {generate_content(4096), "odd"s}) {
    EXPECT_EQ(encode(chunk), chunk);
    EXPECT_EQ(*decode(chunk, chunk.size()), chunk);
  }
}

TEST(ChunkCodecTest, BytesAfterTheLastPairAreAppended) {
  const std::string chunk = std::string(16, '\0') + "tail";
  EXPECT_EQ(encode(chunk), "\0tail"s);
  EXPECT_EQ(*decode("\0tail"s, chunk.size()), chunk);
}

TEST(ChunkCodecTest, MalformedEncodingIsRefused) {
  EXPECT_TRUE(decode("\x01x", 16));
  EXPECT_FALSE(decode("\x01x", 24));
  for (const std::string& encoding :
       {""s, "\x01"s, "\x01xy"s, "\x09_23456789"s, "\x90_23456789"s}) {
    EXPECT_FALSE(decode(encoding, 16)) << encoding;
  }
  EXPECT_FALSE(decode("", 4096));
}

}  // namespace
}  // namespace parareal
