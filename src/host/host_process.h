// The service's handle on one host process.
#pragma once

#include <unistd.h>

#include <memory>
#include <optional>

#include "host/channel.h"
#include "host/child_process.h"

namespace parareal::host {

// The host and all its descendants end with this object or this process. The model's output is
// copied to standard error while a caller waits for a message. Use it on one thread at a time.
class HostProcess {
 public:
  static Result<std::unique_ptr<HostProcess>> start(const ModelImage& image);
  HostProcess(const HostProcess&) = delete;
  // Kills the host and removes its scratch directory, unless !is_own_child().
  ~HostProcess();

  // The following waits may take `timeout_s` together, or any time with 0. `key` names it in
  // errors.
  void start_timeout(const char* key, double timeout_s);
  // Both fail with kModelFailure once the host has ended.
  Result<Message> receive_message();
  Result<Message> exchange_messages(const Message& message);
  // Lets the model destroy its instance and flush its output, for a limited time.
  void request_exit();
  // Kills the host. `reason` completes the sentence "the model ...".
  Error terminate(std::string_view reason);

  bool has_ended() const { return end_error_.has_value(); }
  // False after a fork.
  bool is_own_child() const { return parent_id_ == getpid(); }
  SharedBuffer& get_state_buffer() { return state_buffer_; }
  SharedBuffer& get_transfer_buffer() { return transfer_buffer_; }

 private:
  HostProcess(FileDescriptor state_file, FileDescriptor transfer_file);
  Result<void> start_child(const ModelImage& image);
  // Returns false after the timeout.
  bool wait_for_socket();
  // Waits for output or a message, and returns whether the socket is readable. `timeout_ms` is as
  // in poll(2).
  bool poll_socket(int timeout_ms);
  void forward_output();
  int reap_child();

  const pid_t parent_id_ = getpid();
  const FileDescriptor state_file_;
  const FileDescriptor transfer_file_;
  SharedBuffer state_buffer_;
  SharedBuffer transfer_buffer_;
  FileDescriptor socket_;
  FileDescriptor lifetime_socket_;
  FileDescriptor exit_descriptor_;  // Readable once the child has ended.
  std::filesystem::path scratch_directory_;
  std::optional<ChildProcess> child_;
  bool is_sandboxed_ = false;
  int64_t cpu_time_ns_ = 0;
  const char* timeout_key_ = "";
  double timeout_s_ = 0;
  double wait_time_s_ = 0;
  std::optional<Error> end_error_;
};

}  // namespace parareal::host
