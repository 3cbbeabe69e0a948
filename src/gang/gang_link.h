// A connection between two workers of one attempt.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>

#include "common/file.h"
#include "gang/gang_frame.h"
#include "gang/session_socket.h"
#include "protocol/core/timing.h"
#include "transport/tls_context.h"

namespace parareal {

struct GangLinkOptions {
  const TlsContext& tls_context;
  std::chrono::microseconds heartbeat_interval;
};

// Any thread may send, and one at a time may receive. Both happen in the caller's thread, with one
// system call each. After an error the link is unusable.
class GangLink {
 public:
  // Takes a Connection from the daemon, and sends the hello if this worker requested it. A link
  // that is not local authenticates both sides with TLS, before which no frame is sent or returned.
  static Result<std::unique_ptr<GangLink>> open(SessionPacket packet,
                                                const GangLinkOptions& options);
  GangLink(FileDescriptor socket, const pb::GangSessionMessage::Connection& connection,
           const GangLinkOptions& options);

  // Neither blocks. What the socket does not accept stays queued for `flush_output`.
  Result<void> send_frame(const GangFrame& frame);
  Result<void> send_control(const FrameTag& tag, const pb::GangControl& control);
  Result<void> flush_output();
  size_t get_queued_size() const;

  // Reads what has arrived, without blocking.
  Result<void> read_input();
  // Returns the next frame that was read. Its payload is valid until the next receiving call.
  Result<std::optional<GangFrame>> take_frame() { return take_gang_frame(input_); }
  // Flushes, reads, and passes each frame that is not a heartbeat to `handle_frame`.
  Result<void> process_frames(const std::function<Result<void>(const GangFrame&)>& handle_frame);
  // Blocks until a frame other than a heartbeat arrives. Fails if the peer is silent for the
  // failure timeout.
  Result<GangFrame> receive_frame();
  // For a receiver that does not block: call it once per heartbeat interval. Fails if the peer is
  // silent for `timeout`. Counting calls keeps the receiver's own pauses out of it.
  Result<void> count_silent_interval(Intervals timeout = kFailureTimeout);

  // Ends the connection, and with it a `receive_frame` in another thread.
  void shut_down() const;
  int get_descriptor() const { return socket_.get(); }

 private:
  // Returns false if no input was available.
  Result<bool> read_socket(int flags);
  // These three require `mutex_`.
  Result<void> decrypt_input(std::span<const std::byte> ciphertext);
  Result<void> encrypt_output();
  Result<void> write_socket();

  const FileDescriptor socket_;
  // The receiver's.
  ByteQueue input_;
  int silent_interval_count_ = 0;

  mutable std::mutex mutex_;           // Guards the members below. Never held while blocking.
  const OpensslPointer<SSL> session_;  // Null if the link is local.
  ByteQueue plaintext_;                // Frames that are not encrypted yet.
  ByteQueue output_;
};

}  // namespace parareal
