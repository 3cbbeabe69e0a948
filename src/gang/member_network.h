// A member's background thread: opens links, sends heartbeats and receives commands.
#pragma once

#include <list>
#include <memory>
#include <thread>

#include "gang/member_attempt.h"
#include "gang/session_socket.h"
#include "gang/task_meter.h"

namespace parareal {

class MemberNetwork {
 public:
  // `session_socket` and `meter` outlive it. The thread runs until either side closes the session.
  MemberNetwork(uint64_t member_id, int session_socket, GangLinkOptions options,
                const TaskMeter& meter);
  ~MemberNetwork();

  // Returns the latest attempt that it has not returned before, or null once the session has ended.
  std::shared_ptr<MemberAttempt> wait_for_attempt();

 private:
  // A link whose first frame has not arrived. It affects no attempt until then.
  struct PendingLink {
    std::unique_ptr<GangLink> link;  // Null once it is admitted or closed.
    pb::GangSessionMessage::Connection connection;
  };

  void run_event_loop();
  void handle_tick();
  void read_session_socket();
  void add_connection(SessionPacket packet);
  Result<void> read_first_frame(PendingLink& pending);
  Result<void> admit_link(PendingLink& pending, const GangFrame& frame);
  void check_pending_link(PendingLink& pending, const Result<void>& status);
  bool is_current_attempt(uint64_t attempt_id) const;
  void start_attempt(uint64_t attempt_id);

  const uint64_t member_id_;
  const int session_socket_;
  const GangLinkOptions options_;
  const TaskMeter& meter_;
  const FileDescriptor wakeup_event_;

  // The thread's own.
  std::list<PendingLink> pending_links_;  // Oldest first.
  std::shared_ptr<MemberAttempt> attempt_;
  std::optional<uint64_t> last_attempt_id_;
  pb::GangControl::Activity activity_baseline_;  // At the start of the last attempt.
  bool was_overdue_ = false;

  std::mutex mutex_;  // Guards the next two members.
  std::shared_ptr<MemberAttempt> unclaimed_attempt_;
  bool has_session_ended_ = false;
  std::condition_variable state_changed_;

  std::jthread thread_;
};

}  // namespace parareal
