#include "host/host_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "common/host_cpu_time.h"
#include "common/steady_time.h"
#include "host/embedded_files.h"
#include "host/scratch_directory.h"

namespace parareal::host {
namespace {

constexpr double kExitTimeoutS = 5;
constexpr int kTimeoutPollPeriodMs = 100;

}  // namespace

Result<std::unique_ptr<HostProcess>> HostProcess::start(const ModelImage& image) {
  Result<FileDescriptor> state_file = create_memory_file("parareal-state");
  RETURN_IF_ERROR(state_file);
  Result<FileDescriptor> transfer_file = create_memory_file("parareal-transfer");
  RETURN_IF_ERROR(transfer_file);
  std::unique_ptr<HostProcess> process(
      new HostProcess(*std::move(state_file), *std::move(transfer_file)));
  RETURN_IF_ERROR(process->start_child(image));
  process->start_timeout("create_timeout_s", image.timeouts.create_timeout_s);
  return process;
}

HostProcess::HostProcess(FileDescriptor state_file, FileDescriptor transfer_file)
    : state_file_(std::move(state_file)),
      transfer_file_(std::move(transfer_file)),
      state_buffer_(state_file_.get()),
      transfer_buffer_(transfer_file_.get()) {}

Result<void> HostProcess::start_child(const ModelImage& image) {
  const Result<std::filesystem::path> directory = create_scratch_directory();
  RETURN_IF_ERROR(directory);
  scratch_directory_ = *directory;
  const Result<HostCommand> command = make_host_command(image, scratch_directory_);
  RETURN_IF_ERROR(command);
  const std::array files = {connect_socket(socket_), connect_socket(lifetime_socket_),
                            create_memory_file("python-adapter", get_python_adapter()),
                            create_memory_file("parareal-host", get_host_executable())};
  for (const Result<FileDescriptor>& file : files) RETURN_IF_ERROR(file);
  // In the order of HostDescriptor.
  const std::array<int, kHostDescriptorCount - kSocketDescriptor> descriptors = {
      files[0]->get(), state_file_.get(), transfer_file_.get(),
      files[1]->get(), files[2]->get(),   files[3]->get()};
  Result<ChildProcess> child = start_child_process(*command, scratch_directory_, descriptors);
  RETURN_IF_ERROR(child);
  child_ = *std::move(child);
  exit_descriptor_ =
      FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, child_->process_id, 0)));
  fcntl(child_->output_pipe.get(), F_SETFL, O_NONBLOCK);
  is_sandboxed_ = image.isolation == pb::ISOLATION_NAMESPACE;
  return {};
}

HostProcess::~HostProcess() {
  if (!is_own_child()) return;
  if (child_ && !has_ended()) reap_child();
  if (!scratch_directory_.empty()) remove_scratch_directory(scratch_directory_);
}

void HostProcess::start_timeout(const char* key, double timeout_s) {
  timeout_key_ = key;
  timeout_s_ = timeout_s;
  wait_time_s_ = 0;
}

bool HostProcess::wait_for_socket() {
  if (timeout_s_ == 0) {
    while (!poll_socket(/*timeout_ms=*/-1)) continue;
    return true;
  }
  while (wait_time_s_ < timeout_s_) {
    const double start_time_s = get_steady_time_s();
    const bool is_readable = poll_socket(kTimeoutPollPeriodMs);
    // Any excess is a suspension of this process.
    wait_time_s_ += std::min(get_steady_time_s() - start_time_s, 1e-3 * kTimeoutPollPeriodMs);
    if (is_readable) return true;
  }
  return false;
}

Result<Message> HostProcess::receive_message() {
  if (end_error_) return *end_error_;
  if (!wait_for_socket())
    return terminate(fmt::format("computed for longer than {}={}", timeout_key_, timeout_s_));
  std::optional<Message> message = host::receive_message(socket_.get());
  if (message) {
    host_cpu_time_s +=
        1e-9 * (static_cast<double>(message->cpu_time_ns) - static_cast<double>(cpu_time_ns_));
    cpu_time_ns_ = message->cpu_time_ns;
    return *std::move(message);
  }
  if (pollfd request{socket_.get(), POLLRDHUP, 0}; poll(&request, 1, 0) == 0)
    return terminate("wrote to its host's channel");
  end_error_ = make_error(ErrorCode::kModelFailure, "the model {}",
                          describe_model_exit(reap_child(), is_sandboxed_));
  return *end_error_;
}

Result<Message> HostProcess::exchange_messages(const Message& message) {
  // A failure means that the host has ended, which receive_message reports.
  if (!end_error_) std::ignore = send_message(socket_.get(), message);
  return receive_message();
}

void HostProcess::request_exit() {
  if (end_error_ || !is_own_child() || !send_message(socket_.get(), {MessageKind::kDestroy}))
    return;
  const double deadline_s = get_steady_time_s() + kExitTimeoutS;
  for (double time_s = get_steady_time_s(); time_s < deadline_s; time_s = get_steady_time_s()) {
    if (poll_socket(static_cast<int>(1000 * (deadline_s - time_s)) + 1)) return;
  }
}

Error HostProcess::terminate(std::string_view reason) {
  if (end_error_) return *end_error_;
  reap_child();
  end_error_ = make_error(ErrorCode::kModelFailure, "the model {}", reason);
  return *end_error_;
}

bool HostProcess::poll_socket(int timeout_ms) {
  std::array requests = {pollfd{socket_.get(), POLLIN, 0},
                         pollfd{child_->output_pipe.get(), POLLIN, 0},
                         pollfd{exit_descriptor_.get(), POLLIN, 0}};
  if (poll(requests.data(), requests.size(), timeout_ms) <= 0) return false;
  if (requests[1].revents != 0) forward_output();
  if (requests[2].revents != 0) {
    // A child that waits for a killed bubblewrap would keep the socket open.
    kill(-child_->process_id, SIGKILL);
    exit_descriptor_ = FileDescriptor();
  }
  return requests[0].revents != 0;
}

void HostProcess::forward_output() {
  std::array<std::byte, kOutputChunkSizeBytes> buffer;
  const ssize_t size_bytes = read(child_->output_pipe.get(), buffer.data(), buffer.size());
  if (size_bytes == 0) child_->output_pipe = FileDescriptor();
  if (size_bytes > 0)
    std::ignore = write_exactly(STDERR_FILENO, std::span(buffer).first(size_bytes));
}

int HostProcess::reap_child() {
  // Closing the socket would not do, because a forked process may have a copy.
  shutdown(lifetime_socket_.get(), SHUT_RDWR);
  const int wait_status = wait_for_exit(*child_);
  forward_output();
  return wait_status;
}

}  // namespace parareal::host
