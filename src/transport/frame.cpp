#include "transport/frame.h"

#include <bit>
#include <cstring>

#include "common/limits.h"

namespace parareal {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "PRRL";
constexpr size_t kVersionOffset = kMagic.size();
constexpr size_t kChannelOffset = kVersionOffset + sizeof(kWireFormatVersion);
constexpr size_t kAddressOffset = kChannelOffset + sizeof(Channel);

template <typename Integer>
void append_integer(Integer value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Integer>
Integer load_integer(const char* bytes) {
  Integer value;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

}  // namespace

void append_frame(std::string_view payload, std::string& output) {
  append_integer(static_cast<uint32_t>(payload.size()), output);
  output.append(payload);
}

Result<size_t> parse_frame_header(std::span<const char, kFrameHeaderSizeBytes> header,
                                  size_t max_size_bytes) {
  const size_t size_bytes = load_integer<uint32_t>(header.data());
  if (size_bytes <= max_size_bytes) return size_bytes;
  return make_error(ErrorCode::kResourceExhausted, "frame has size_bytes={}; expected at most {}",
                    size_bytes, max_size_bytes);
}

std::string format_hello(const Hello& hello) {
  std::string payload(kMagic);
  append_integer(kWireFormatVersion, payload);
  append_integer(hello.channel, payload);
  return payload + hello.sender_address;
}

Result<Hello> parse_hello(std::string_view payload) {
  if (payload.size() < kAddressOffset || !payload.starts_with(kMagic)) {
    return make_error(ErrorCode::kInvalidArgument, "the first frame is not a hello");
  }
  const auto version = load_integer<uint16_t>(&payload[kVersionOffset]);
  if (version != kWireFormatVersion) {
    return make_error(ErrorCode::kConflict, "the peer has wire_format_version={}; expected {}",
                      version, kWireFormatVersion);
  }
  const auto channel = load_integer<Channel>(&payload[kChannelOffset]);
  if (channel < Channel::kMessages || channel > Channel::kSettings) {
    return make_error(ErrorCode::kInvalidArgument, "hello has channel={}; expected 1 to 4",
                      static_cast<int>(channel));
  }
  const std::string_view address = payload.substr(kAddressOffset);
  RETURN_IF_ERROR(parse_address(address));
  return Hello{channel, std::string(address)};
}

std::string format_blob_offer(const BlobOffer& offer) {
  std::string payload = offer.digest;
  append_integer(offer.size_bytes, payload);
  return payload;
}

std::string format_resume_offset(int64_t offset_bytes) {
  std::string payload;
  append_integer(offset_bytes, payload);
  return payload;
}

Result<int64_t> parse_resume_offset(std::string_view payload, int64_t blob_size_bytes) {
  const int64_t offset_bytes =
      payload.size() == kResumeOffsetSizeBytes ? load_integer<int64_t>(&payload.front()) : -1;
  if (offset_bytes >= 0 && offset_bytes < blob_size_bytes) return offset_bytes;
  return make_error(ErrorCode::kInvalidArgument,
                    "a transfer resumes at offset_bytes={}; expected 0 <= offset_bytes < {}",
                    offset_bytes, blob_size_bytes);
}

Result<BlobOffer> parse_blob_offer(std::string_view payload) {
  if (payload.size() != kBlobOfferSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "blob offer has {} bytes; expected {}",
                      payload.size(), kBlobOfferSizeBytes);
  }
  const auto size_bytes = load_integer<int64_t>(&payload[kDigestSizeBytes]);
  if (size_bytes < 0 || size_bytes > kMaxStreamedBlobSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "blob has size_bytes={}; expected 0 <= size_bytes <= {}", size_bytes,
                      kMaxStreamedBlobSizeBytes);
  }
  return BlobOffer{Digest(payload.substr(0, kDigestSizeBytes)), size_bytes};
}

}  // namespace parareal
