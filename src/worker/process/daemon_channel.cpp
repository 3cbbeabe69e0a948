#include "worker/process/daemon_channel.h"

#include <array>

#include "protocol/core/environment.h"
#include "transport/frame.h"

namespace parareal {

bool DaemonChannel::read_request(pb::WorkerRequest& request) {
  if (queued_requests_.empty()) return read_message(request);
  request = std::move(queued_requests_.front());
  queued_requests_.pop_front();
  return true;
}

bool DaemonChannel::write_response(const pb::WorkerResponse& response) const {
  std::string frame;
  append_frame(response.SerializeAsString(), frame);
  return static_cast<bool>(write_exactly(descriptor_, std::as_bytes(std::span(frame))));
}

Result<pb::WorkerInput> DaemonChannel::request_input(const Digest& digest) {
  pb::WorkerResponse question;
  question.set_needed_input_digest(digest);
  if (write_response(question)) {
    for (pb::WorkerRequest message; read_message(message);) {
      if (message.provided_input().blob().digest() == digest) return message.provided_input();
      if (message.has_provided_input())
        return make_error(ErrorCode::kModelFailure, "several processes called read_input at once");
      queued_requests_.push_back(message);
    }
  }
  return make_error(ErrorCode::kUnavailable, "the daemon closed the worker's channel");
}

bool DaemonChannel::read_message(pb::WorkerRequest& message) const {
  std::array<char, kFrameHeaderSizeBytes> header;
  if (!read_exactly(descriptor_, std::as_writable_bytes(std::span(header)))) {
    return false;
  }
  const auto size_bytes = parse_frame_header(header, kMaxMessageSizeBytes);
  if (!size_bytes) return false;
  std::string payload(*size_bytes, '\0');
  return read_exactly(descriptor_, std::as_writable_bytes(std::span(payload))) &&
         message.ParseFromString(payload);
}

}  // namespace parareal
