#include "gang/gang_frame.h"

#include <array>
#include <bit>
#include <cstring>

#include "common/limits.h"
#include "storage/checksum.h"

namespace parareal {
namespace {

// A control frame may hold one cost for each value of a state.
constexpr size_t kMaxPayloadSizeBytes = kMaxBlobSizeBytes + (size_t{1} << 20);
constexpr std::array<std::byte, sizeof(double)> kPadding{};

struct FrameHeader {
  uint32_t payload_size_bytes;
  FrameKind kind = FrameKind::kHeartbeat;
  FrameTag tag;
  Checksum checksum;  // Of the preceding fields and the payload.
};
static_assert(sizeof(FrameHeader) == 32 && std::endian::native == std::endian::little);

size_t get_padding_size(size_t payload_size_bytes) { return -payload_size_bytes % kPadding.size(); }

size_t get_frame_size(size_t payload_size_bytes) {
  return sizeof(FrameHeader) + payload_size_bytes + get_padding_size(payload_size_bytes);
}

Checksum compute_checksum(const FrameHeader& header, std::span<const std::byte> payload) {
  ChecksumBuilder builder;
  builder.append(std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, checksum)));
  builder.append(payload);
  return builder.finish();
}

}  // namespace

void append_gang_frame(const GangFrame& frame, ByteQueue& output) {
  FrameHeader header{static_cast<uint32_t>(frame.payload.size()), frame.kind, frame.tag, 0};
  header.checksum = compute_checksum(header, frame.payload);
  output.reserve(get_frame_size(frame.payload.size()));
  output.append(std::as_bytes(std::span(&header, 1)));
  output.append(frame.payload);
  output.append(std::span(kPadding).first(get_padding_size(frame.payload.size())));
}

Result<std::optional<GangFrame>> take_gang_frame(ByteQueue& input) {
  if (input.get_size() < sizeof(FrameHeader)) return {std::nullopt};
  FrameHeader header{};
  std::memcpy(&header, input.get_bytes().data(), sizeof(header));
  if (header.payload_size_bytes > kMaxPayloadSizeBytes) {
    return make_error(ErrorCode::kDataLoss, "a frame has size_bytes={}; expected at most {}",
                      header.payload_size_bytes, kMaxPayloadSizeBytes);
  }
  const size_t frame_size_bytes = get_frame_size(header.payload_size_bytes);
  if (input.get_size() < frame_size_bytes) {
    input.reserve(frame_size_bytes - input.get_size());
    return {std::nullopt};
  }
  const std::span payload = input.get_bytes().subspan(sizeof(header), header.payload_size_bytes);
  if (header.checksum != compute_checksum(header, payload)) {
    return make_error(ErrorCode::kDataLoss, "a frame of size_bytes={} has a wrong checksum",
                      payload.size());
  }
  input.consume(frame_size_bytes);
  return {GangFrame{header.kind, header.tag, payload}};
}

Result<pb::GangControl> parse_control_frame(const GangFrame& frame) {
  pb::GangControl control;
  if (frame.kind != FrameKind::kControl ||
      !control.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
    return make_unexpected_frame_error(frame);
  }
  return control;
}

Error make_unexpected_frame_error(const GangFrame& frame) {
  return make_error(
      ErrorCode::kDataLoss,
      "unexpected frame: kind={} attempt_id={} sequence_number={} slice_index={} size_bytes={}",
      static_cast<uint32_t>(frame.kind), frame.tag.attempt_id, frame.tag.sequence_number,
      frame.tag.slice_index, frame.payload.size());
}

pb::GangFailureReport make_failure_report(pb::GangFailureReport::Cause cause, int member_index,
                                          const std::string& message) {
  pb::GangFailureReport report;
  report.set_cause(cause);
  report.set_member_index(member_index);
  report.set_message(message);
  return report;
}

}  // namespace parareal
