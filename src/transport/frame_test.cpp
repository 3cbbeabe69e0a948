#include "transport/frame.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

using namespace std::string_literals;

TEST(FrameTest, HelloHasTheDocumentedBytes) {
  std::string frame;
  append_frame(format_hello({Channel::kBlobs, "a:1"}), frame);
  EXPECT_EQ(frame, "\x0a\0\0\0PRRL\x03\0\x02"s + "a:1");
  const Hello hello = *parse_hello(frame.substr(kFrameHeaderSizeBytes));
  EXPECT_EQ(hello.channel, Channel::kBlobs);
  EXPECT_EQ(hello.sender_address, "a:1");
}

TEST(FrameTest, MalformedHelloIsRefused) {
  for (const std::string& payload :
       {""s, "PRRL\x03\0"s, "HTTP\x03\0\x01x:1"s, "PRRL\x03\0\x05x:1"s, "PRRL\x03\0\x01x"s}) {
    EXPECT_FALSE(parse_hello(payload)) << payload;
  }
}

TEST(FrameTest, BlobOfferHasTheDocumentedBytes) {
  const Digest digest = compute_digest("blob");
  EXPECT_EQ(format_blob_offer({digest, 258}), digest + "\x02\x01\0\0\0\0\0\0"s);
  EXPECT_EQ(parse_blob_offer(format_blob_offer({digest, 258}))->size_bytes, 258);
  EXPECT_FALSE(parse_blob_offer(format_blob_offer({digest, -1})));
  EXPECT_FALSE(parse_blob_offer(digest));
}

TEST(AddressTest, ValidAddressSurvivesARoundTrip) {
  for (const char* text : {"host-1.example:7400", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(*parse_address(text)), text);
  }
}

TEST(AddressTest, MalformedAddressIsRefused) {
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1 ", "::1:1",
                           "[]:1", "[host]:1", "http://host:1"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace parareal
