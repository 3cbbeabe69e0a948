#include "gang/mesh/gang_link.h"

#include <algorithm>
#include <bit>

#include "common/limits.h"

namespace parareal {
namespace {

// A control frame may hold one cost for each value of a state.
constexpr size_t kMaxPayloadSizeBytes = kMaxBlobSizeBytes + (size_t{1} << 20);

}  // namespace

Result<void> GangLink::send_frame(const GangFrame& frame) {
  static_assert(sizeof(FrameHeader) == 24 && std::endian::native == std::endian::little);
  const FrameHeader header{static_cast<uint32_t>(frame.payload.size()), frame.kind, frame.tag};
  const ByteChannel::Buffers buffers{std::as_bytes(std::span(&header, 1)), frame.payload};
  size_t sent_size_bytes = 0;
  if (channel_ && !output_.empty()) RETURN_IF_ERROR(flush_output());
  if (channel_ && output_.empty()) {
    const Result<size_t> size_bytes = channel_->write_bytes(buffers);
    RETURN_IF_ERROR(size_bytes);
    sent_size_bytes = *size_bytes;
  }
  if (sent_size_bytes == sizeof(header) + frame.payload.size()) return {};
  QueuedFrame& queued_frame = output_.emplace_back();
  queued_frame.is_discardable =
      sent_size_bytes == 0 && (frame.kind == FrameKind::kTile || frame.kind == FrameKind::kMessage);
  for (const std::span bytes : buffers) {
    const std::span remainder = bytes.subspan(std::min(sent_size_bytes, bytes.size()));
    sent_size_bytes -= bytes.size() - remainder.size();
    queued_frame.bytes.insert(queued_frame.bytes.end(), remainder.begin(), remainder.end());
  }
  queued_size_bytes_ += queued_frame.bytes.size();
  return {};
}

Result<void> GangLink::flush_output() {
  if (output_.empty()) RETURN_IF_ERROR(channel_->write_bytes({}));
  for (; !output_.empty(); output_.pop_front()) {
    QueuedFrame& frame = output_.front();
    const Result<size_t> size_bytes =
        channel_->write_bytes({std::span(frame.bytes).subspan(frame.sent_size_bytes)});
    RETURN_IF_ERROR(size_bytes);
    frame.sent_size_bytes += *size_bytes;
    queued_size_bytes_ -= *size_bytes;
    if (frame.sent_size_bytes < frame.bytes.size()) break;
  }
  return {};
}

void GangLink::discard_queued_data() {
  std::erase_if(output_, [this](const QueuedFrame& frame) {
    if (!frame.is_discardable || frame.sent_size_bytes > 0) return false;
    queued_size_bytes_ -= frame.bytes.size();
    return true;
  });
}

Result<std::optional<ReceivedFrame>> GangLink::read_frame() {
  const std::span header = std::as_writable_bytes(std::span(&input_header_, 1));
  while (true) {
    std::span<std::byte> missing_bytes;
    if (input_size_bytes_ < header.size()) {
      missing_bytes = header.subspan(input_size_bytes_);
    } else {
      const size_t size_bytes = input_header_.payload_size_bytes;
      if (size_bytes > kMaxPayloadSizeBytes) {
        return make_error(ErrorCode::kDataLoss, "a frame has size_bytes={}; expected at most {}",
                          size_bytes, kMaxPayloadSizeBytes);
      }
      if (!input_payload_) input_payload_ = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
      const std::span payload(input_payload_.get(), size_bytes);
      missing_bytes = payload.subspan(input_size_bytes_ - header.size());
      if (missing_bytes.empty()) {
        input_size_bytes_ = 0;
        return {ReceivedFrame{{input_header_.kind, input_header_.tag, payload},
                              std::move(input_payload_)}};
      }
    }
    const Result<size_t> size_bytes = channel_->read_bytes(missing_bytes);
    RETURN_IF_ERROR(size_bytes);
    if (*size_bytes == 0) return {std::nullopt};
    input_size_bytes_ += *size_bytes;
  }
}

}  // namespace parareal
