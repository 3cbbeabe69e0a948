// The framing inside a TLS connection between nodes; see docs/internals/formats.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/digest.h"
#include "common/result.h"
#include "transport/address.h"

namespace parareal {

inline constexpr uint16_t kWireFormatVersion = 3;
inline constexpr size_t kFrameHeaderSizeBytes = 4;
inline constexpr size_t kMaxHelloSizeBytes = 512;
inline constexpr size_t kBlobOfferSizeBytes = kDigestSizeBytes + 8;
// The content of a blob up to this size follows its offer without waiting for a reply.
inline constexpr int64_t kMaxInlineBlobSizeBytes = int64_t{256} << 10;
inline constexpr size_t kBulkProbeSizeBytes = size_t{512} << 10;

enum class Channel : uint8_t { kMessages = 1, kBlobs = 2, kProbe = 3, kSettings = 4 };

// The first frame of a connection, sent by the side that opened it.
struct Hello {
  Channel channel = Channel::kMessages;
  std::string sender_address;
};

struct BlobOffer {
  Digest digest;
  int64_t size_bytes = 0;

  bool is_inline() const { return size_bytes <= kMaxInlineBlobSizeBytes; }
};

enum class BlobReply : uint8_t {
  kStored = 1,
  kSendContent = 2,
  kRefused = 3,
  kCorrupt = 4,
  kResumeContent = 5,  // A frame with the offset follows.
  kInProgress = 6,     // Another sender is making progress with this blob.
};
inline constexpr size_t kResumeOffsetSizeBytes = 8;

// Appends the size of `payload` and then `payload`.
void append_frame(std::string_view payload, std::string& output);
// Returns the size of the payload that follows `header`.
Result<size_t> parse_frame_header(std::span<const char, kFrameHeaderSizeBytes> header,
                                  size_t max_size_bytes);

std::string format_hello(const Hello& hello);
Result<Hello> parse_hello(std::string_view payload);

std::string format_blob_offer(const BlobOffer& offer);
Result<BlobOffer> parse_blob_offer(std::string_view payload);

std::string format_resume_offset(int64_t offset_bytes);
Result<int64_t> parse_resume_offset(std::string_view payload, int64_t blob_size_bytes);

}  // namespace parareal
