#include "gang/member_network.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdlib>

namespace parareal {
namespace {

// Past this, the oldest link that a peer opened and has not authenticated is closed.
constexpr size_t kMaxPendingLinkCount = 1024;
// A collector on a busy host needs many seconds for its handshakes with hundreds of members.
constexpr Intervals kHelloTimeout{60};
constexpr int kTimeoutExitCode = 124;

}  // namespace

MemberNetwork::MemberNetwork(uint64_t member_id, int session_socket, GangLinkOptions options,
                             const TaskMeter& meter)
    : member_id_(member_id),
      session_socket_(session_socket),
      options_(options),
      meter_(meter),
      wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      thread_([this] { run_event_loop(); }) {}

MemberNetwork::~MemberNetwork() { shutdown(session_socket_, SHUT_RDWR); }

std::shared_ptr<MemberAttempt> MemberNetwork::wait_for_attempt() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return unclaimed_attempt_ || has_session_ended_; });
  return std::exchange(unclaimed_attempt_, nullptr);
}

void MemberNetwork::run_event_loop() {
  prctl(PR_SET_NAME, "gang-network");
  SocketPoller poller(options_.heartbeat_interval);
  while (!has_session_ended_) {
    // First, since a later handler may replace the attempt.
    if (attempt_) attempt_->watch_links(poller);
    for (PendingLink& pending : pending_links_) {
      poller.watch_link(*pending.link,
                        [&] { check_pending_link(pending, read_first_frame(pending)); });
    }
    poller.watch_descriptor(session_socket_, POLLIN, [this] { read_session_socket(); });
    poller.watch_descriptor(wakeup_event_.get(), POLLIN, [this] {
      eventfd_t count = 0;
      eventfd_read(wakeup_event_.get(), &count);
    });
    if (poller.dispatch_events()) handle_tick();
    pending_links_.remove_if([](const PendingLink& pending) { return !pending.link; });
    if (attempt_ && attempt_->has_ended()) attempt_ = nullptr;
  }
  if (attempt_) attempt_->end_attempt();
}

void MemberNetwork::handle_tick() {
  for (PendingLink& pending : pending_links_) {
    const Intervals timeout = pending.connection.has_request() ? kFailureTimeout : kHelloTimeout;
    if (pending.link) check_pending_link(pending, pending.link->count_silent_interval(timeout));
  }
  pb::GangControl::Activity activity = meter_.get_activity();
  activity.set_busy_time_s(activity.busy_time_s() - activity_baseline_.busy_time_s());
  activity.set_exchange_count(activity.exchange_count() - activity_baseline_.exchange_count());
  if (attempt_) attempt_->send_heartbeats(activity);

  // A model cannot be interrupted, so the process exits once the collector has had the report.
  const bool is_overdue = meter_.is_overdue();
  if (std::exchange(was_overdue_, is_overdue) && is_overdue) std::_Exit(kTimeoutExitCode);
  if (is_overdue && attempt_) {
    attempt_->report_solve_failure(
        make_error(ErrorCode::kModelFailure, "the model computed for longer than solve_timeout_s"));
  }
}

void MemberNetwork::read_session_socket() {
  auto packet = receive_packet(session_socket_);
  if (!packet) {
    const std::lock_guard lock(mutex_);
    has_session_ended_ = true;
    state_changed_.notify_all();
  } else if (*packet) {
    add_connection(**std::move(packet));
  }
}

void MemberNetwork::add_connection(SessionPacket packet) {
  if (pending_links_.size() >= kMaxPendingLinkCount) {
    const auto oldest = std::ranges::find_if(
        pending_links_, [](const auto& pending) { return !pending.connection.has_request(); });
    if (oldest != pending_links_.end()) oldest->link = nullptr;
  }
  PendingLink& pending = pending_links_.emplace_back(nullptr, packet.message.connection());
  auto link = GangLink::open(std::move(packet), options_);
  if (!link) return check_pending_link(pending, link.error());
  pending.link = *std::move(link);
}

Result<void> MemberNetwork::read_first_frame(PendingLink& pending) {
  RETURN_IF_ERROR(pending.link->read_input());
  const auto frame = pending.link->take_frame();
  RETURN_IF_ERROR(frame);
  if (!*frame) return pending.link->flush_output();
  if (!pending.connection.has_request()) return admit_link(pending, **frame);
  // The frame is the heartbeat with which the peer admits the link.
  if (const auto& request = pending.connection.request();
      is_current_attempt(request.attempt_id())) {
    attempt_->add_link(request.peer_index(), std::move(pending.link));
  }
  pending.link = nullptr;
  return {};
}

Result<void> MemberNetwork::admit_link(PendingLink& pending, const GangFrame& frame) {
  const auto control = parse_control_frame(frame);
  RETURN_IF_ERROR(control);
  if (!control->has_hello() || control->hello().receiver_id() != member_id_) {
    return make_unexpected_frame_error(frame);
  }
  // Another member's hello may arrive before the collector's.
  if (frame.tag.attempt_id > last_attempt_id_) start_attempt(frame.tag.attempt_id);
  if (!is_current_attempt(frame.tag.attempt_id)) return make_unexpected_frame_error(frame);
  RETURN_IF_ERROR(pending.link->send_frame({FrameKind::kHeartbeat}));
  attempt_->add_link(control->hello().sender_index(), std::move(pending.link));
  return {};
}

void MemberNetwork::check_pending_link(PendingLink& pending, const Result<void>& status) {
  if (status) return;
  pending.link = nullptr;
  const auto& request = pending.connection.request();
  if (pending.connection.has_request() && is_current_attempt(request.attempt_id())) {
    std::ignore = attempt_->check_link_status(request.peer_index(), status);
  }
}

bool MemberNetwork::is_current_attempt(uint64_t attempt_id) const {
  return attempt_ && attempt_->get_id() == attempt_id;
}

void MemberNetwork::start_attempt(uint64_t attempt_id) {
  if (attempt_) attempt_->end_attempt();
  attempt_ = std::make_shared<MemberAttempt>(attempt_id, session_socket_, wakeup_event_.get());
  last_attempt_id_ = attempt_id;
  activity_baseline_ = meter_.get_activity();
  const std::lock_guard lock(mutex_);
  unclaimed_attempt_ = attempt_;
  state_changed_.notify_all();
}

}  // namespace parareal
