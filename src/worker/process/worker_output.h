// Copies a worker's standard output and error to the node's log, and keeps their end.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>
#include <string>

#include "common/file.h"

namespace parareal {

class WorkerOutput : public std::enable_shared_from_this<WorkerOutput> {
 public:
  // `pipe` is a read end that does not block.
  WorkerOutput(const boost::asio::any_io_executor& executor, FileDescriptor pipe)
      : pipe_(executor, pipe.release()) {}

  void start_forwarding();
  void stop_forwarding() { pipe_.close(); }
  // Returns a suffix for an error message, with the end of what the worker has written since the
  // last call. Empty if it has written nothing.
  std::string take_message_suffix();

 private:
  // Returns false at the end of file.
  bool forward_pending_output();

  boost::asio::posix::stream_descriptor pipe_;
  std::string tail_;
};

}  // namespace parareal
