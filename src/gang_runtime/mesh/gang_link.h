// Frames on a channel.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "gang_runtime/mesh/byte_channel.h"
#include "gang_runtime/mesh/gang_frame.h"

namespace parareal {

// A frame that owns its payload.
struct ReceivedFrame : GangFrame {
  std::unique_ptr<std::byte[]> storage;
};

// No function blocks. After an error the link is unusable. Not thread-safe.
class GangLink {
 public:
  // Until a link has a channel, it only queues frames.
  void set_channel(std::shared_ptr<ByteChannel> channel) { channel_ = std::move(channel); }
  const std::shared_ptr<ByteChannel>& get_channel() const { return channel_; }

  // Copies only what the channel does not accept at once, for `flush_output`.
  Result<void> send_frame(const GangFrame& frame);
  Result<void> flush_output();
  size_t get_queued_size() const { return queued_size_bytes_; }
  // Drops the queued tiles and messages of which no byte has been sent.
  void discard_queued_data();

  // Returns the next frame if it is complete, and reads nothing beyond it.
  Result<std::optional<ReceivedFrame>> read_frame();
  bool has_partial_frame() const { return input_size_bytes_ > 0; }

 private:
  struct FrameHeader {
    uint32_t payload_size_bytes = 0;
    FrameKind kind = FrameKind::kHeartbeat;
    FrameTag tag;
    uint64_t encoded_size_bytes = 0;
  };
  struct QueuedFrame {
    std::vector<std::byte> bytes;
    size_t sent_size_bytes = 0;
    bool is_discardable = false;
  };

  Result<std::optional<ReceivedFrame>> decode_input();

  std::shared_ptr<ByteChannel> channel_;
  std::deque<QueuedFrame> output_;
  size_t queued_size_bytes_ = 0;

  FrameHeader input_header_;
  std::unique_ptr<std::byte[]> input_payload_;  // Encoded.
  size_t input_size_bytes_ = 0;                 // Of the header and the payload, so far.
};

}  // namespace parareal
