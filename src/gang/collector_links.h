// A collector's links to the members of its attempt.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "gang/socket_poller.h"

namespace parareal {

class CollectorLinks {
 public:
  struct Handlers {
    std::function<Result<void>(int member_index, const GangFrame& frame)> handle_frame;
    // A link or `handle_frame` failed. May be called from within any member function.
    std::function<void(int member_index, const Error& error)> handle_failure;
  };

  // Asks the daemon on `session_socket` for a connection to each member.
  CollectorLinks(const pb::GangCollectorSettings& settings, int session_socket,
                 GangLinkOptions options, Handlers handlers);

  // Takes one of the daemon's answers.
  void add_connection(SessionPacket packet);
  void watch_links(SocketPoller& poller);
  void handle_tick();

  // Both require that a frame of the member has arrived.
  void send_control(int member_index, const FrameTag& tag, const pb::GangControl& control);
  void send_tile(int member_index, const FrameTag& tag, std::span<const double> values);

 private:
  void check_status(int member_index, const Result<void>& status) const;

  const uint64_t attempt_id_;
  const GangLinkOptions options_;
  const Handlers handlers_;
  pb::GangControl roster_;
  std::vector<std::unique_ptr<GangLink>> links_;  // Null until connected.
};

}  // namespace parareal
