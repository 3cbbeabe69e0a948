// Whatever the frame parsers accept is within the limits, and formats back to the same bytes.
#include "common/limits.h"
#include "transport/frame.h"

namespace parareal {
namespace {

void check_frame(std::string_view frame) {
  if (frame.size() < kFrameHeaderSizeBytes) return;
  const auto size_bytes =
      parse_frame_header(std::span(frame).first<kFrameHeaderSizeBytes>(), kMaxHelloSizeBytes);
  CHECK(!size_bytes || *size_bytes <= kMaxHelloSizeBytes, "accepted size_bytes={}", *size_bytes);

  const std::string_view payload = frame.substr(kFrameHeaderSizeBytes);
  if (const auto hello = parse_hello(payload)) {
    CHECK(format_hello(*hello) == payload, "the hello changed");
    const Address address = *parse_address(hello->sender_address);
    CHECK(parse_address(format_address(address))->host == address.host, "the host changed");
  }
  if (const auto offer = parse_blob_offer(payload)) {
    CHECK(format_blob_offer(*offer) == payload, "the offer changed");
    CHECK(offer->size_bytes >= 0 && offer->size_bytes <= kMaxStreamedBlobSizeBytes,
          "accepted size_bytes={}", offer->size_bytes);
  }
}

}  // namespace
}  // namespace parareal

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  parareal::check_frame({data, size});
  return 0;
}
