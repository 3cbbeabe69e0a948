// The daemon's handle on a worker while it is a member or a driver.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "gang_runtime/mesh/session_socket.h"
#include "worker/process/worker_pool.h"

namespace parareal {

// Lives until its worker has answered the session's request. Use it on `executor` only.
class GangSession : public std::enable_shared_from_this<GangSession> {
 public:
  // Never called from within a member function, or after `end_session`.
  struct Handlers {
    std::function<void(const pb::GangSessionMessage& message)> handle_message;
    std::function<void(const Error& error)> handle_failure;
  };

  // `worker` is acquired from `pool`. Passes it the session socket and then sends `request`, which
  // it serves until that socket closes.
  static Result<std::shared_ptr<GangSession>> start(const boost::asio::any_io_executor& executor,
                                                    WorkerPool& pool,
                                                    const std::shared_ptr<WorkerProcess>& worker,
                                                    const pb::WorkerRequest& request,
                                                    Handlers handlers);
  GangSession(const boost::asio::any_io_executor& executor, WorkerPool& pool,
              std::shared_ptr<WorkerProcess> worker, FileDescriptor socket, Handlers handlers);

  void queue_packet(SessionPacket packet);
  size_t get_queued_packet_count() const { return queued_packets_.size(); }
  // Returns the worker to the pool, or terminates it if it does not answer soon. Calls
  // `handle_stopped` once the worker has left the session.
  void end_session(std::function<void()> handle_stopped = [] {});

 private:
  void read_packets();
  void write_packets();
  void close_socket();
  void schedule_termination();
  void handle_response(const Result<pb::WorkerResponse>& response);

  WorkerPool& pool_;
  const std::shared_ptr<WorkerProcess> worker_;
  boost::asio::posix::stream_descriptor socket_;  // Closed once the session has ended.
  const Handlers handlers_;
  boost::asio::steady_timer termination_timer_;
  std::deque<SessionPacket> queued_packets_;
  std::function<void()> handle_stopped_;  // Empty until `end_session`.
  bool has_response_ = false;
};

}  // namespace parareal
