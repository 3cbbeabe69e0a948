#include "gang/member_attempt.h"

#include <sys/eventfd.h>

#include "common/limits.h"
#include "gang/session_socket.h"

namespace parareal {
namespace {

// A model that sends more than a whole state ahead of its receiver is solved unsplit.
constexpr size_t kMaxQueuedSizeBytes = kMaxBlobSizeBytes;

Error make_end_error() { return make_error(ErrorCode::kUnavailable, "the attempt has ended"); }

Result<void> send_queued_frames(ByteQueue frames, GangLink& link) {
  while (frames.get_size() > 0) {
    const auto frame = take_gang_frame(frames);
    RETURN_IF_ERROR(frame);
    RETURN_IF_ERROR(link.send_frame(**frame));
  }
  return {};
}

bool lacks_input(const MemberCommand& command) {
  return command.description.has_input() && command.input.empty();
}

}  // namespace

void MemberAttempt::report_failure(pb::GangFailureReport::Cause cause, int member_index,
                                   const Error& error) {
  if (has_failed_.exchange(true)) return;
  pb::GangControl control;
  *control.mutable_failure() = make_failure_report(cause, member_index, error.message);
  std::ignore = send_to_collector({attempt_id_}, control);
}

void MemberAttempt::report_solve_failure(const Error& error) {
  report_failure(pb::GangFailureReport::CAUSE_SOLVE, member_index_, error);
}

Result<void> MemberAttempt::check_link_status(int peer_index, Result<void> status) {
  if (status) return {};
  if (peer_index == kCollectorIndex) {
    end_attempt();
  } else {
    report_failure(pb::GangFailureReport::CAUSE_MEMBER, peer_index,
                   make_error(status.error().code, "{}, as seen by member_index={}",
                              status.error().message, member_index_.load()));
  }
  return status;
}

void MemberAttempt::add_link(int peer_index, std::unique_ptr<GangLink> link) {
  GangLink& added_link = *link;
  std::unique_lock lock(mutex_);
  Peer& peer = peers_[peer_index];
  if (peer.link || has_ended_) return;
  peer.link = std::move(link);
  Result<void> status = send_queued_frames(std::exchange(peer.early_frames, {}), added_link);
  lock.unlock();
  state_changed_.notify_all();
  std::ignore = check_link_status(peer_index, std::move(status));
  // Further frames may have been read together with the hello.
  if (peer_index == kCollectorIndex) read_collector_link(added_link);
}

std::vector<std::pair<int, GangLink*>> MemberAttempt::list_links() {
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<int, GangLink*>> links;
  for (const auto& [peer_index, peer] : peers_) {
    if (peer.link) links.emplace_back(peer_index, peer.link.get());
  }
  return links;
}

void MemberAttempt::watch_links(SocketPoller& poller) {
  for (const auto& [peer_index, link] : list_links()) {
    if (peer_index == kCollectorIndex) {
      poller.watch_link(*link, [this, link] { read_collector_link(*link); });
    } else if (!has_failed_ && link->get_queued_size() > 0) {
      poller.watch_descriptor(link->get_descriptor(), POLLOUT, [this, peer_index, link] {
        std::ignore = check_link_status(peer_index, link->flush_output());
      });
    }
  }
}

void MemberAttempt::send_heartbeats(const pb::GangControl::Activity& activity) {
  pb::GangControl control;
  *control.mutable_activity() = activity;
  for (const auto& [peer_index, link] : list_links()) {
    if (link->get_queued_size() > 0) continue;
    std::ignore = check_link_status(peer_index, peer_index == kCollectorIndex
                                                    ? link->send_control({attempt_id_}, control)
                                                    : link->send_frame({FrameKind::kHeartbeat}));
  }
}

void MemberAttempt::read_collector_link(GangLink& link) {
  if (!link.process_frames(std::bind_front(&MemberAttempt::handle_collector_frame, this))) {
    end_attempt();
  }
}

Result<void> MemberAttempt::handle_collector_frame(const GangFrame& frame) {
  if (frame.tag.attempt_id != attempt_id_) return make_unexpected_frame_error(frame);
  const std::lock_guard lock(mutex_);
  if (frame.kind == FrameKind::kTile) {
    if (commands_.empty() || commands_.back().tag != frame.tag || !lacks_input(commands_.back())) {
      return make_unexpected_frame_error(frame);
    }
    commands_.back().input.assign(frame.get_values().begin(), frame.get_values().end());
  } else {
    const auto control = parse_control_frame(frame);
    RETURN_IF_ERROR(control);
    if (control->has_roster() && !roster_) {
      roster_ = control->roster();
      member_index_ = roster_->receiver_index();
    } else if (control->has_command() && roster_) {
      commands_.push_back({frame.tag, control->command()});
    } else {
      return make_unexpected_frame_error(frame);
    }
  }
  state_changed_.notify_all();
  return {};
}

void MemberAttempt::end_attempt() {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  for (const auto& [peer_index, peer] : peers_) {
    if (peer.link) peer.link->shut_down();
  }
  state_changed_.notify_all();
}

Result<pb::GangControl::Roster> MemberAttempt::wait_for_roster() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return has_ended_ || roster_; });
  if (has_ended_) return make_end_error();
  return *roster_;
}

Result<MemberCommand> MemberAttempt::wait_for_command() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(
      lock, [this] { return has_ended_ || (!commands_.empty() && !lacks_input(commands_[0])); });
  if (has_ended_) return make_end_error();
  MemberCommand command = std::move(commands_.front());
  commands_.pop_front();
  return command;
}

Result<void> MemberAttempt::sleep_for(double duration_s) {
  if (duration_s > 0) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, std::chrono::duration<double>(duration_s),
                            [this] { return has_ended(); });
  }
  return has_ended_ ? make_end_error() : Result<void>();
}

MemberAttempt::Peer& MemberAttempt::get_or_connect_peer(int peer_index) {
  const auto [entry, is_new] = peers_.try_emplace(peer_index);
  if (is_new && peer_index > member_index_) {
    request_connection(session_socket_, attempt_id_, member_index_, peer_index,
                       roster_->members(peer_index));
  }
  return entry->second;
}

Result<void> MemberAttempt::send_frame(int peer_index, const GangFrame& frame) {
  std::unique_lock lock(mutex_);
  if (has_ended_) return make_end_error();
  Peer& peer = get_or_connect_peer(peer_index);
  const size_t size_bytes = frame.payload.size() + peer.early_frames.get_size() +
                            (peer.link ? peer.link->get_queued_size() : 0);
  if (frame.kind == FrameKind::kMessage && size_bytes > kMaxQueuedSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the model queued size_bytes={} for member_index={}; expected at most {}",
                      size_bytes, peer_index, kMaxQueuedSizeBytes);
  }
  if (!peer.link) {
    append_gang_frame(frame, peer.early_frames);
    return {};
  }
  lock.unlock();
  RETURN_IF_ERROR(check_link_status(peer_index, peer.link->send_frame(frame)));
  if (peer.link->get_queued_size() > 0) eventfd_write(wakeup_event_, 1);
  return {};
}

Result<void> MemberAttempt::send_to_collector(const FrameTag& tag, const pb::GangControl& control) {
  const std::string payload = control.SerializeAsString();
  return send_frame(kCollectorIndex, {FrameKind::kControl, tag, std::as_bytes(std::span(payload))});
}

Result<GangFrame> MemberAttempt::receive_frame(int peer_index) {
  std::unique_lock lock(mutex_);
  const Peer& peer = get_or_connect_peer(peer_index);
  // The side that opens the link has the timeout.
  state_changed_.wait(lock, [&] { return has_ended_ || peer.link; });
  if (has_ended_) return make_end_error();
  lock.unlock();
  Result<GangFrame> frame = peer.link->receive_frame();
  if (!frame) return check_link_status(peer_index, frame.error()).error();
  return frame;
}

}  // namespace parareal
