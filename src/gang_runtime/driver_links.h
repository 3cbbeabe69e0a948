// A driver's links to its members, through all attempts of its gang.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "gang_runtime/mesh/link_table.h"

namespace parareal {

// Use it on the thread of its poller only.
class DriverLinks {
 public:
  // Both concern only the current attempt, and may call any member function. They are called from
  // within the poller's `dispatch_events`, `add_connection` and `handle_tick`.
  struct Handlers {
    std::function<Result<void>(int member_index, const GangFrame& frame)> handle_frame;
    // A link or `handle_frame` failed.
    std::function<void(int member_index, const Error& error)> handle_failure;
  };

  // `session_socket` leads to the daemon, which opens connections. `poller` outlives this object.
  DriverLinks(int session_socket, const GangLinkOptions& options, SocketPoller& poller,
              Handlers handlers);

  // Ends the previous attempt, and sends the member list to `members`. `attempt_id` exceeds that of
  // every earlier attempt of theirs.
  void start_attempt(uint64_t attempt_id,
                     const google::protobuf::RepeatedPtrField<pb::GangPeer>& members);
  // Cancels the members' solves, if there is an attempt.
  void end_attempt();

  // Takes one of the daemon's answers.
  void add_connection(SessionPacket packet) { links_.add_connection(std::move(packet)); }
  void handle_tick() { links_.handle_tick(); }

  void send_control(int member_index, const FrameTag& tag, const pb::GangControl& control);
  void send_tile(int member_index, const FrameTag& tag, std::span<const double> values);

 private:
  Result<void> handle_frame(PeerId member_id, const GangFrame& frame) const;
  void handle_failure(PeerId member_id, const Error& error) const;
  void send_to_members(const GangFrame& frame);

  const Handlers handlers_;
  LinkTable links_;
  uint64_t attempt_id_ = 0;
  std::vector<PeerId> member_ids_;  // Empty between attempts.
  std::map<PeerId, int> member_indexes_;
};

}  // namespace parareal
