// The daemon's handle on one worker process.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "storage/blob_store.h"
#include "worker/process/process_spawner.h"
#include "worker/process/suspendable_timer.h"
#include "worker/process/worker_output.h"
#include "worker/worker.pb.h"

namespace parareal {

// Lives until its process is reaped, so end it with `terminate`. Use it on `executor` only.
class WorkerProcess : public std::enable_shared_from_this<WorkerProcess> {
 public:
  // Gets the worker's error, kUnavailable if another program kept the process stopped for the
  // failure timeout or an input did not arrive, or kModelFailure if it has ended otherwise. Never
  // called from within a member function.
  using ResponseHandler = std::function<void(Result<pb::WorkerResponse>)>;

  static Result<std::shared_ptr<WorkerProcess>> start(const boost::asio::any_io_executor& executor,
                                                      const WorkerCommand& command);
  WorkerProcess(const boost::asio::any_io_executor& executor, SpawnedProcess process);
  // Reached with a live process only when the event loop is destroyed.
  ~WorkerProcess();

  // Requires is_running(). Requests may be pipelined.
  void send_request(const pb::WorkerRequest& request, ResponseHandler handle_response);
  // As send_request, for the request that creates the model. It ends the worker after `timeout`.
  void send_creation_request(const pb::WorkerRequest& request, Seconds timeout,
                             ResponseHandler handle_response);
  // Calls `callback` once that request is answered, or at once if it has been. Replaces any earlier
  // callback.
  void call_after_creation(std::function<void()> callback);
  // Terminates the worker with `reason` once `timer` has run for `timeout` plus the worker's waits
  // for inputs and its hashes of the bundle. The caller cancels `timer` before it releases the
  // worker.
  void start_timeout(SuspendableTimer& timer, Seconds timeout, const std::string& reason);
  // For a request that takes a descriptor. If this fails, so does the request.
  void pass_descriptor(FileDescriptor descriptor);
  // All three act on the whole process tree. `reason` completes the sentence "the model ...".
  void suspend();
  void resume();
  void terminate(std::string reason = "was stopped");

  // `request_input` is called with each demand of the worker, and with its awaited part once per
  // heartbeat interval until `provide_input`.
  void set_input_requester(std::function<void(const pb::InputDemand&)> request_input) {
    request_input_ = std::move(request_input);
  }
  // `handle_launch` is called whenever a task of a command model begins a launch.
  void set_launch_handler(std::function<void(int slice_count)> handle_launch) {
    handle_launch_ = std::move(handle_launch);
  }
  // Ignored unless the worker waits for `blob`.
  void provide_input(const BlobStore& store, const BlobHandle& blob);
  // The last input provided for the current request, or null. A worker exits if that is corrupt.
  const BlobHandle& get_provided_input() const { return provided_input_; }

  WorkerOutput& get_output() { return *output_; }
  bool is_running() const { return !is_reaped_ && termination_reason_.empty(); }
  bool is_creating_model() const { return creation_callback_ != nullptr; }
  // As of the last response, when no input was mapped; 0 before the first.
  int64_t get_resident_size_bytes() const { return resident_size_bytes_; }
  // The time for which the worker has hashed its bundle since the last call.
  std::chrono::steady_clock::duration take_hash_time();

 private:
  struct InputWait {
    pb::InputDemand::Part part;
    std::chrono::steady_clock::time_point counted_until;  // In `input_wait_time_`.
    int interval_count = 0;
  };

  void write_message(const pb::WorkerRequest& message);
  // Each holds `self` to keep the object alive.
  boost::asio::awaitable<void> write_requests(std::shared_ptr<WorkerProcess> self);
  boost::asio::awaitable<void> read_responses(std::shared_ptr<WorkerProcess> self);
  void dispatch_response(pb::WorkerResponse response);
  void wait_for_exit(const std::function<void()>& handle_reaped);
  void handle_exit();
  // Returns the wait status.
  int reap_process();
  void monitor_process(std::chrono::microseconds interval, int stopped_interval_count);
  void handle_input_demand(const pb::InputDemand& demand);
  // The time for which the worker has waited for inputs since the last call.
  std::chrono::steady_clock::duration take_input_wait_time();
  void renew_input_request();
  bool is_stopped() const;
  void continue_until_idle();
  void send_signal(int signal_number) const;

  const pid_t process_id_;
  boost::asio::posix::stream_descriptor channel_;
  boost::asio::posix::stream_descriptor process_descriptor_;
  FileDescriptor descriptor_socket_;
  const FileDescriptor kill_pipe_;
  const std::shared_ptr<WorkerOutput> output_;
  boost::asio::steady_timer continue_timer_;
  boost::asio::steady_timer stop_timer_;
  SuspendableTimer creation_timer_;
  std::function<void()> creation_callback_;  // Null unless the model is being created.
  std::string queued_frames_;
  std::deque<ResponseHandler> response_handlers_;
  std::function<void(const pb::InputDemand&)> request_input_;
  std::function<void(int slice_count)> handle_launch_;
  std::optional<InputWait> input_wait_;
  std::chrono::steady_clock::duration input_wait_time_{};
  std::optional<std::chrono::steady_clock::time_point> hash_counted_until_;  // During a hash.
  std::chrono::steady_clock::duration hash_time_{};
  BlobHandle provided_input_;
  std::string termination_reason_;
  ErrorCode exit_error_code_ = ErrorCode::kModelFailure;
  int64_t resident_size_bytes_ = 0;
  bool is_writing_ = false;
  bool is_suspended_ = false;
  bool is_reaped_ = false;
};

}  // namespace parareal
