#include "gang_runtime/member_attempt.h"

#include <algorithm>

#include "common/limits.h"

namespace parareal {
namespace {

// A model that sends more than a whole state ahead of its receiver is solved unsplit.
constexpr size_t kMaxQueuedSizeBytes = kMaxBlobSizeBytes;

std::string_view get_host_name(const pb::GangPeer& member) {
  return std::string_view(member.node_address()).substr(0, member.node_address().rfind(':'));
}

FrameKind get_frame_kind(MessageStream stream) {
  return stream == MessageStream::kCollective ? FrameKind::kMessage
                                              : FrameKind::kPointToPointMessage;
}

bool lacks_input(const MemberCommand& command) {
  return command.description.has_input() && command.input.empty();
}

}  // namespace

MemberAttempt::MemberAttempt(uint64_t attempt_id, pb::GangControl::MemberList member_list,
                             PeerId member_id, PeerId driver_id, LinkTable& links)
    : attempt_id_(attempt_id),
      member_list_(std::move(member_list)),
      member_index_(find_member_index(member_id)),
      driver_id_(driver_id),
      links_(links) {}

int MemberAttempt::find_member_index(PeerId member_id) const {
  for (int index = 0; index < get_member_count(); ++index) {
    if (get_member_id(index) == member_id) return index;
  }
  return -1;
}

int MemberAttempt::count_members_on_host() const {
  return static_cast<int>(std::ranges::count(
      member_list_.members(), get_host_name(member_list_.members(member_index_)), get_host_name));
}

void MemberAttempt::report_failure(pb::GangFailureReport::Cause cause, int member_index,
                                   const Error& error) {
  if (has_failed_.exchange(true)) return;
  pb::GangControl control;
  *control.mutable_failure() = make_failure_report(cause, member_index, error.message);
  std::ignore = send_to_driver({attempt_id_}, control);
}

void MemberAttempt::report_solve_failure(const Error& error) {
  if (!links_.has_failed())
    report_failure(pb::GangFailureReport::CAUSE_SOLVE, member_index_, error);
}

void MemberAttempt::report_link_failure(PeerId peer_id, const Error& error) {
  if (peer_id == driver_id_) return end_attempt();
  report_failure(
      pb::GangFailureReport::CAUSE_MEMBER, find_member_index(peer_id),
      make_error(error.code, "{}, as seen by member_index={}", error.message, member_index_));
}

Result<void> MemberAttempt::add_driver_frame(const GangFrame& frame) {
  if (frame.kind == FrameKind::kCancel) end_attempt();
  if (has_ended_) return {};
  const std::lock_guard lock(mutex_);
  if (frame.kind == FrameKind::kTile) {
    if (commands_.empty() || commands_.back().tag != frame.tag || !lacks_input(commands_.back())) {
      return make_unexpected_frame_error(frame);
    }
    commands_.back().input.assign(frame.get_values().begin(), frame.get_values().end());
  } else {
    const auto control = parse_control_frame(frame);
    RETURN_IF_ERROR(control);
    if (!control->has_command()) return make_unexpected_frame_error(frame);
    commands_.push_back({frame.tag, control->command()});
  }
  state_changed_.notify_all();
  return {};
}

void MemberAttempt::end_attempt() {
  const std::lock_guard lock(mutex_);
  if (has_ended_) return;
  links_.end_attempt();
  has_ended_ = true;
  commands_.clear();
  state_changed_.notify_all();
}

Result<MemberCommand> MemberAttempt::wait_for_command() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(
      lock, [this] { return has_ended_ || (!commands_.empty() && !lacks_input(commands_[0])); });
  if (has_ended_) return make_attempt_end_error();
  MemberCommand command = std::move(commands_.front());
  commands_.pop_front();
  return command;
}

Result<void> MemberAttempt::sleep_for(double duration_s) {
  if (duration_s > 0) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, std::chrono::duration<double>(duration_s),
                            [this] { return has_ended_.load(); });
  }
  return has_ended_ ? make_attempt_end_error() : Result<void>();
}

Result<void> MemberAttempt::send_to_driver(const GangFrame& frame) {
  return links_.send_frame(driver_id_, frame);
}

Result<void> MemberAttempt::send_to_driver(const FrameTag& tag, const pb::GangControl& control) {
  return send_to_driver(make_control_frame(tag, control.SerializeAsString()));
}

Result<void> MemberAttempt::send_message(int member_index, MessageStream stream,
                                         const FrameTag& tag, std::span<const std::byte> data) {
  const PeerId member_id = get_member_id(member_index);
  if (const size_t size_bytes = data.size() + links_.get_queued_size(member_id);
      size_bytes > kMaxQueuedSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the model queued size_bytes={} for member_index={}; expected at most {}",
                      size_bytes, member_index, kMaxQueuedSizeBytes);
  }
  return links_.send_frame(member_id, {get_frame_kind(stream), tag, data});
}

Result<ReceivedFrame> MemberAttempt::receive_message(int member_index, MessageStream stream,
                                                     const FrameTag& tag, bool should_spin) {
  std::deque<ReceivedFrame>& frames =
      get_buffered_frames(member_index, get_frame_kind(stream), tag);
  while (frames.empty()) RETURN_IF_ERROR(buffer_frame(member_index, tag, should_spin));
  ReceivedFrame frame = std::move(frames.front());
  frames.pop_front();
  buffered_size_bytes_ -= frame.payload.size();
  return frame;
}

Result<bool> MemberAttempt::has_message(int member_index, const FrameTag& tag) {
  const std::deque<ReceivedFrame>& frames =
      get_buffered_frames(member_index, FrameKind::kMessage, tag);
  while (frames.empty()) {
    Result<bool> has_frame = links_.has_frame(get_member_id(member_index), tag);
    if (!has_frame || !*has_frame) return has_frame;
    RETURN_IF_ERROR(buffer_frame(member_index, tag, /*should_spin=*/false));
  }
  return true;
}

std::deque<ReceivedFrame>& MemberAttempt::get_buffered_frames(int member_index, FrameKind kind,
                                                              const FrameTag& tag) {
  if (std::exchange(buffered_tag_, tag) != tag) {
    buffered_frames_.clear();
    buffered_size_bytes_ = 0;
  }
  return buffered_frames_[{member_index, kind}];
}

Result<void> MemberAttempt::buffer_frame(int member_index, const FrameTag& tag, bool should_spin) {
  if (buffered_size_bytes_ > kMaxQueuedSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the model left messages of size_bytes={} unreceived; expected at most {}",
                      buffered_size_bytes_, kMaxQueuedSizeBytes);
  }
  Result<ReceivedFrame> frame = links_.receive_frame(get_member_id(member_index), tag, should_spin);
  RETURN_IF_ERROR(frame);
  const FrameKind kind = frame->kind;
  if ((kind != FrameKind::kMessage && kind != FrameKind::kPointToPointMessage) || frame->tag != tag)
    return make_unexpected_frame_error(*frame);
  buffered_size_bytes_ += frame->payload.size();
  buffered_frames_[{member_index, kind}].push_back(*std::move(frame));
  return {};
}

}  // namespace parareal
