#include "gang_runtime/mesh/gang_link.h"

#include <algorithm>
#include <bit>

#include "common/limits.h"
#include "transport/chunk_codec.h"

namespace parareal {
namespace {

// One tile may have all of a slice's float32 diagnostics, which it sends as float64.
constexpr size_t kMaxPayloadSizeBytes = 2 * kMaxBlobSizeBytes + (size_t{1} << 20);
// A smaller frame costs one packet in any case.
constexpr size_t kMinCompressedSizeBytes = 4096;

using Storage = std::unique_ptr<std::byte[]>;

Storage allocate_storage(size_t size_bytes) {
  return std::make_unique_for_overwrite<std::byte[]>(size_bytes);
}

std::span<char> get_characters(const Storage& storage, size_t size_bytes) {
  return {reinterpret_cast<char*>(storage.get()), size_bytes};
}

std::span<const std::byte> encode_payload(std::span<const std::byte> payload, Storage& storage) {
  const size_t size_bytes = get_encoding_buffer_size(payload.size());
  storage = allocate_storage(size_bytes);
  return std::as_bytes(
      std::span(encode_chunk({reinterpret_cast<const char*>(payload.data()), payload.size()},
                             get_characters(storage, size_bytes))));
}

}  // namespace

Result<void> GangLink::send_frame(const GangFrame& frame) {
  static_assert(sizeof(FrameHeader) == 32 && std::endian::native == std::endian::little);
  Storage storage;
  const bool should_compress =
      frame.payload.size() >= kMinCompressedSizeBytes && channel_ && channel_->needs_compression();
  const std::span payload =
      should_compress ? encode_payload(frame.payload, storage) : frame.payload;
  const FrameHeader header{static_cast<uint32_t>(frame.payload.size()), frame.kind, frame.tag,
                           payload.size()};
  const ByteChannel::Buffers buffers{std::as_bytes(std::span(&header, 1)), payload};
  size_t sent_size_bytes = 0;
  if (channel_ && !output_.empty()) RETURN_IF_ERROR(flush_output());
  if (channel_ && output_.empty()) {
    const Result<size_t> size_bytes = channel_->write_bytes(buffers);
    RETURN_IF_ERROR(size_bytes);
    sent_size_bytes = *size_bytes;
  }
  if (sent_size_bytes == sizeof(header) + payload.size()) return {};
  QueuedFrame& queued_frame = output_.emplace_back();
  queued_frame.is_discardable =
      sent_size_bytes == 0 &&
      (frame.kind == FrameKind::kTile || frame.kind == FrameKind::kMessage ||
       frame.kind == FrameKind::kPointToPointMessage);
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
      const size_t encoded_size_bytes = input_header_.encoded_size_bytes;
      if (size_bytes > kMaxPayloadSizeBytes || encoded_size_bytes > size_bytes) {
        return make_error(ErrorCode::kDataLoss,
                          "a frame has size_bytes={} and encoded_size_bytes={}; expected "
                          "encoded_size_bytes <= size_bytes <= {}",
                          size_bytes, encoded_size_bytes, kMaxPayloadSizeBytes);
      }
      if (!input_payload_) input_payload_ = allocate_storage(get_encoding_buffer_size(size_bytes));
      missing_bytes = std::span(input_payload_.get(), encoded_size_bytes)
                          .subspan(input_size_bytes_ - header.size());
      if (missing_bytes.empty()) return decode_input();
    }
    const Result<size_t> size_bytes = channel_->read_bytes(missing_bytes);
    RETURN_IF_ERROR(size_bytes);
    if (*size_bytes == 0) return {std::nullopt};
    input_size_bytes_ += *size_bytes;
  }
}

Result<std::optional<ReceivedFrame>> GangLink::decode_input() {
  input_size_bytes_ = 0;
  const size_t size_bytes = input_header_.payload_size_bytes;
  Storage storage = std::move(input_payload_);
  if (input_header_.encoded_size_bytes < size_bytes) {
    const Storage encoding = std::exchange(storage, allocate_storage(size_bytes));
    RETURN_IF_ERROR(decode_chunk(get_characters(encoding, get_encoding_buffer_size(size_bytes)),
                                 input_header_.encoded_size_bytes,
                                 get_characters(storage, size_bytes)));
  }
  const std::span payload(storage.get(), size_bytes);
  return {ReceivedFrame{{input_header_.kind, input_header_.tag, payload}, std::move(storage)}};
}

}  // namespace parareal
