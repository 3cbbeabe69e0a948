#include "worker/process/daemon_channel.h"

#include <array>

#include "protocol/core/environment.h"
#include "transport/frame.h"

namespace parareal {
namespace {

Error make_closed_channel_error() {
  return make_error(ErrorCode::kUnavailable, "the daemon closed the worker's channel");
}

}  // namespace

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

Result<void> DaemonChannel::announce_demand(const pb::InputDemand& demand) const {
  pb::WorkerResponse question;
  *question.mutable_input_demand() = demand;
  return write_response(question) ? Result<void>() : make_closed_channel_error();
}

Result<pb::WorkerInput> DaemonChannel::request_input(const pb::InputDemand& demand) {
  RETURN_IF_ERROR(announce_demand(demand));
  for (pb::WorkerRequest message; read_message(message);) {
    if (message.provided_input().blob().digest() == demand.awaited_part().blob().digest())
      return message.provided_input();
    if (message.has_provided_input())
      return make_error(ErrorCode::kModelFailure, "several processes called read_input at once");
    queued_requests_.push_back(message);
  }
  return make_closed_channel_error();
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
