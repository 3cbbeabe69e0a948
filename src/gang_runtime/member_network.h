// A member's background thread: accepts links, receives commands and reports its activity.
#pragma once

#include <memory>
#include <thread>

#include "gang_runtime/member_attempt.h"
#include "gang_runtime/task_meter.h"

namespace parareal {

class MemberNetwork {
 public:
  // `session_socket` and `meter` outlive it. The thread runs until either side closes the session.
  MemberNetwork(PeerId member_id, int session_socket, const GangLinkOptions& options,
                const TaskMeter& meter);
  ~MemberNetwork();

  // Returns the latest attempt that it has not returned before, or null once the session has ended.
  std::shared_ptr<MemberAttempt> wait_for_attempt();

 private:
  void run_event_loop();
  void handle_tick();
  void read_session_socket();
  Result<void> handle_driver_frame(PeerId driver_id, const GangFrame& frame);
  void handle_link_failure(PeerId peer_id, const Error& error);
  void start_attempt(PeerId driver_id, uint64_t attempt_id,
                     const pb::GangControl::MemberList& member_list);

  const PeerId member_id_;
  const int session_socket_;
  const TaskMeter& meter_;
  SocketPoller poller_;
  LinkTable links_;

  // The thread's own.
  std::shared_ptr<MemberAttempt> attempt_;       // The latest one, which may have ended.
  pb::GangControl::Activity activity_baseline_;  // At its start.
  bool was_overdue_ = false;

  std::mutex mutex_;  // Guards the next two members.
  std::shared_ptr<MemberAttempt> unclaimed_attempt_;
  bool has_session_ended_ = false;
  std::condition_variable state_changed_;

  std::jthread thread_;
};

}  // namespace parareal
