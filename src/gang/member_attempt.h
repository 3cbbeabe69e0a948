// A member's links and queued commands during one attempt.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "gang/gang_link.h"
#include "gang/socket_poller.h"

namespace parareal {

struct MemberCommand {
  FrameTag tag;
  pb::GangControl::Command description;
  std::vector<double> input{};
};

// Shared by the member's network thread and its solver thread. The solver thread uses the links to
// other members directly, so that no halo passes between threads.
class MemberAttempt {
 public:
  // `session_socket` leads to the daemon. `wakeup_event` is an eventfd of the network thread.
  MemberAttempt(uint64_t attempt_id, int session_socket, int wakeup_event)
      : attempt_id_(attempt_id), session_socket_(session_socket), wakeup_event_(wakeup_event) {}

  uint64_t get_id() const { return attempt_id_; }
  bool has_ended() const { return has_ended_; }
  // Tells the collector of the first failure. The links stay open until the collector ends the
  // attempt, or the neighbours would blame this member.
  void report_failure(pb::GangFailureReport::Cause cause, int member_index, const Error& error);
  void report_solve_failure(const Error& error);
  // Reports a failed `status` as the peer's fault, and returns it.
  Result<void> check_link_status(int peer_index, Result<void> status);

  // For the network thread.
  void add_link(int peer_index, std::unique_ptr<GangLink> link);
  void watch_links(SocketPoller& poller);
  void send_heartbeats(const pb::GangControl::Activity& activity);
  // Makes every function of the solver thread fail.
  void end_attempt();

  // For the solver thread.
  Result<pb::GangControl::Roster> wait_for_roster();
  Result<MemberCommand> wait_for_command();
  Result<void> sleep_for(double duration_s);
  // `peer_index` may be kCollectorIndex. Does not block.
  Result<void> send_frame(int peer_index, const GangFrame& frame);
  Result<void> send_to_collector(const FrameTag& tag, const pb::GangControl& control);
  // The payload is valid until the next call.
  Result<GangFrame> receive_frame(int peer_index);

 private:
  struct Peer {
    std::unique_ptr<GangLink> link;  // Never replaced.
    ByteQueue early_frames;          // Sent before the link was open.
  };

  // Requires `mutex_`. Of two members, the one with the lower index opens the link at its first
  // use.
  Peer& get_or_connect_peer(int peer_index);
  std::vector<std::pair<int, GangLink*>> list_links();
  void read_collector_link(GangLink& link);
  Result<void> handle_collector_frame(const GangFrame& frame);

  const uint64_t attempt_id_;
  const int session_socket_;
  const int wakeup_event_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<int> member_index_ = -1;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable state_changed_;
  std::optional<pb::GangControl::Roster> roster_;
  std::map<int, Peer> peers_;
  std::deque<MemberCommand> commands_;
};

}  // namespace parareal
