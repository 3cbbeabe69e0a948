#include "gang_runtime/member_network.h"

#include <sys/prctl.h>
#include <sys/socket.h>

#include <cstdlib>

namespace parareal {
namespace {

constexpr int kTimeoutExitCode = 124;

}  // namespace

MemberNetwork::MemberNetwork(PeerId member_id, int session_socket, const GangLinkOptions& options,
                             const TaskMeter& meter)
    : member_id_(member_id),
      session_socket_(session_socket),
      meter_(meter),
      poller_(options.heartbeat_interval),
      links_({.id = member_id}, session_socket, options.tls_context, poller_,
             {std::bind_front(&MemberNetwork::handle_driver_frame, this),
              std::bind_front(&MemberNetwork::handle_link_failure, this)}),
      thread_([this] { run_event_loop(); }) {}

MemberNetwork::~MemberNetwork() { shutdown(session_socket_, SHUT_RDWR); }

std::shared_ptr<MemberAttempt> MemberNetwork::wait_for_attempt() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return unclaimed_attempt_ || has_session_ended_; });
  return std::exchange(unclaimed_attempt_, nullptr);
}

void MemberNetwork::run_event_loop() {
  prctl(PR_SET_NAME, "gang-network");
  poller_.watch_descriptor(session_socket_, EPOLLIN, [this] { read_session_socket(); });
  while (!has_session_ended_) {
    if (poller_.dispatch_events()) handle_tick();
  }
  if (attempt_) attempt_->end_attempt();
}

void MemberNetwork::handle_tick() {
  if (attempt_) {
    pb::GangControl control;
    pb::GangControl::Activity& activity = *control.mutable_activity();
    activity = meter_.get_activity();
    activity.set_busy_time_s(activity.busy_time_s() - activity_baseline_.busy_time_s());
    activity.set_exchange_count(activity.exchange_count() - activity_baseline_.exchange_count());
    std::ignore = attempt_->send_to_driver({attempt_->get_id()}, control);
  }
  links_.handle_tick();

  // A model cannot be interrupted, so the process exits once the driver has had the report.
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
    links_.add_connection(**std::move(packet));
  }
}

Result<void> MemberNetwork::handle_driver_frame(PeerId driver_id, const GangFrame& frame) {
  if (attempt_ && frame.tag.attempt_id == attempt_->get_id() &&
      driver_id == attempt_->get_driver_id()) {
    return attempt_->add_driver_frame(frame);
  }
  const auto control = parse_control_frame(frame);
  RETURN_IF_ERROR(control);
  if (!control->has_member_list() || (attempt_ && frame.tag.attempt_id <= attempt_->get_id())) {
    return make_unexpected_frame_error(frame);
  }
  start_attempt(driver_id, frame.tag.attempt_id, control->member_list());
  return {};
}

void MemberNetwork::handle_link_failure(PeerId peer_id, const Error& error) {
  attempt_->report_link_failure(peer_id, error);
}

void MemberNetwork::start_attempt(PeerId driver_id, uint64_t attempt_id,
                                  const pb::GangControl::MemberList& member_list) {
  if (attempt_) attempt_->end_attempt();
  links_.start_attempt(attempt_id, member_list);
  attempt_ =
      std::make_shared<MemberAttempt>(attempt_id, member_list, member_id_, driver_id, links_);
  activity_baseline_ = meter_.get_activity();
  const std::lock_guard lock(mutex_);
  unclaimed_attempt_ = attempt_;
  state_changed_.notify_all();
}

}  // namespace parareal
