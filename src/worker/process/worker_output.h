// Copies a worker's standard output and error to the node's log and its task's, and keeps their
// end.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>

#include "common/file.h"
#include "scheme/scheme.pb.h"
#include "worker/process/output_buffer.h"

namespace parareal {

using OutputSinkFactory = std::function<OutputSink(const pb::Task& task)>;

class WorkerOutput : public std::enable_shared_from_this<WorkerOutput> {
 public:
  // `pipe` is a read end that does not block.
  WorkerOutput(const boost::asio::any_io_executor& executor, FileDescriptor pipe)
      : pipe_(executor, pipe.release()), chunk_timer_(executor) {}

  void start_forwarding();
  void stop_forwarding() { pipe_.close(); }
  // Returns a suffix for an error message, with the end of what the worker has written since the
  // last call. Empty if it has written nothing.
  std::string take_message_suffix();

  // `sink` gets what the worker has written since the last end_capture, such as while it created
  // its model: two chunks a second, and the rest from within end_capture. A null one discards it.
  void begin_capture(OutputSink sink);
  // As begin_capture, with a new sink at each marker of task_marker.h.
  void begin_marked_capture(OutputSinkFactory make_sink);
  // Passes all complete lines so far to the current sink, if there is one.
  void flush_capture();
  // Does nothing unless a capture has begun.
  void end_capture();

 private:
  // Returns false at the end of file.
  bool forward_pending_output();
  void schedule_chunk();
  void append_text(std::string_view text);
  void end_stream();

  boost::asio::posix::stream_descriptor pipe_;
  std::string tail_;
  OutputBuffer buffer_;
  OutputSink sink_;
  OutputSinkFactory make_sink_;
  boost::asio::steady_timer chunk_timer_;
  bool is_chunk_scheduled_ = false;
};

}  // namespace parareal
