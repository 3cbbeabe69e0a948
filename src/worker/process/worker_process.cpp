#include "worker/process/worker_process.h"

#include <sys/wait.h>

#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <cstring>

#include "gang_runtime/mesh/session_socket.h"
#include "protocol/core/environment.h"
#include "protocol/core/timing.h"
#include "transport/connection.h"
#include "worker/process/process_tree.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

constexpr std::chrono::milliseconds kContinueInterval{250};

std::string describe_wait_status(int status) {
  if (WIFEXITED(status) && WEXITSTATUS(status) == kOutOfMemoryExitCode)
    return kOutOfMemoryDescription;
  if (WIFEXITED(status)) return fmt::format("exited with code {}", WEXITSTATUS(status));
  return fmt::format("died of signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

// Does not reap the process.
bool has_exited(pid_t process_id) {
  siginfo_t info{};
  return waitid(P_PID, process_id, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

}  // namespace

Result<std::shared_ptr<WorkerProcess>> WorkerProcess::start(const asio::any_io_executor& executor,
                                                            const WorkerCommand& command) {
  auto process = spawn_worker(command);
  RETURN_IF_ERROR(process);
  const std::filesystem::path scratch_prefix = process->scratch_prefix;
  auto worker = std::make_shared<WorkerProcess>(executor, *std::move(process));
  asio::co_spawn(executor, worker->read_responses(worker), propagate_exception);
  worker->output_->start_forwarding();
  worker->wait_for_exit([directories = command.directories, scratch_prefix] {
    if (directories != nullptr) directories->request_removal(scratch_prefix);
  });
  worker->monitor_process(command.heartbeat_interval, 0);
  return worker;
}

WorkerProcess::WorkerProcess(const asio::any_io_executor& executor, SpawnedProcess process)
    : process_id_(process.process_id),
      channel_(executor, process.channel.release()),
      process_descriptor_(executor, process.process_descriptor.release()),
      descriptor_socket_(std::move(process.descriptor_socket)),
      kill_pipe_(std::move(process.kill_pipe)),
      output_(std::make_shared<WorkerOutput>(executor, std::move(process.output_pipe))),
      continue_timer_(executor),
      stop_timer_(executor),
      creation_timer_(executor) {}

WorkerProcess::~WorkerProcess() {
  if (!is_reaped_) reap_process();
}

void WorkerProcess::send_request(const pb::WorkerRequest& request,
                                 ResponseHandler handle_response) {
  CHECK(!is_reaped_, "worker process_id={} got a request after it ended", process_id_);
  response_handlers_.push_back(std::move(handle_response));
  write_message(request);
}

void WorkerProcess::send_creation_request(const pb::WorkerRequest& request, Seconds timeout,
                                          ResponseHandler handle_response) {
  creation_callback_ = [] {};
  start_timeout(creation_timer_, timeout,
                fmt::format("was not created within create_timeout_s={}", timeout.count()));
  send_request(request, [this, handle_response = std::move(handle_response)](
                            Result<pb::WorkerResponse> response) {
    creation_timer_.cancel();
    std::exchange(creation_callback_, nullptr)();
    // A later task gets a new worker instead of this one's error.
    if (!response && response_handlers_.empty()) terminate();
    handle_response(std::move(response));
  });
}

void WorkerProcess::call_after_creation(std::function<void()> callback) {
  if (!creation_callback_) return callback();
  creation_callback_ = std::move(callback);
}

void WorkerProcess::start_timeout(SuspendableTimer& timer, Seconds timeout,
                                  const std::string& reason) {
  take_input_wait_time();
  take_hash_time();
  timer.start(timeout, [this, &timer, reason] {
    const Seconds wait_time = take_input_wait_time() + take_hash_time();
    if (wait_time > Seconds::zero()) return start_timeout(timer, wait_time, reason);
    terminate(reason);
  });
}

void WorkerProcess::write_message(const pb::WorkerRequest& message) {
  append_frame(message.SerializeAsString(), queued_frames_);
  if (!std::exchange(is_writing_, true)) {
    asio::co_spawn(channel_.get_executor(), write_requests(shared_from_this()),
                   propagate_exception);
  }
}

void WorkerProcess::pass_descriptor(FileDescriptor descriptor) {
  if (!send_packet(descriptor_socket_.get(), {.descriptor = std::move(descriptor)}, MSG_DONTWAIT)) {
    descriptor_socket_ = FileDescriptor();
  }
}

// A failed read or write means that the process is exiting, which handle_exit reports.
asio::awaitable<void> WorkerProcess::write_requests(std::shared_ptr<WorkerProcess> /*self*/) {
  boost::system::error_code error;
  while (!queued_frames_.empty() && !error) {
    const std::string frames = std::exchange(queued_frames_, {});
    co_await asio::async_write(channel_, asio::buffer(frames),
                               asio::redirect_error(asio::use_awaitable, error));
  }
  is_writing_ = false;
}

asio::awaitable<void> WorkerProcess::read_responses(std::shared_ptr<WorkerProcess> /*self*/) {
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  while (true) {
    std::array<char, kFrameHeaderSizeBytes> header;
    co_await asio::async_read(channel_, asio::buffer(header), token);
    if (error) co_return;
    const auto size_bytes = parse_frame_header(header, kMaxMessageSizeBytes);
    if (!size_bytes) break;
    std::string payload(*size_bytes, '\0');
    co_await asio::async_read(channel_, asio::buffer(payload), token);
    if (error || !is_running()) co_return;
    pb::WorkerResponse response;
    if (response_handlers_.empty() || !response.ParseFromString(payload)) break;
    if (response.launched_slice_count() > 0) {
      if (handle_launch_) handle_launch_(response.launched_slice_count());
    } else if (response.has_is_hashing_bundle()) {
      hash_time_ = take_hash_time();
      hash_counted_until_.reset();
      if (response.is_hashing_bundle()) hash_counted_until_ = std::chrono::steady_clock::now();
    } else if (!response.has_input_demand()) {
      dispatch_response(std::move(response));
    } else if (request_input_) {
      handle_input_demand(response.input_demand());
    } else {
      break;
    }
  }
  terminate("wrote to the worker's channel");
}

void WorkerProcess::dispatch_response(pb::WorkerResponse response) {
  const ResponseHandler handle_response = std::move(response_handlers_.front());
  response_handlers_.pop_front();
  provided_input_.reset();
  resident_size_bytes_ = response.resident_size_bytes();
  // The worker may have begun a later request, whose error needs its output.
  std::string output_suffix = response_handlers_.empty() ? output_->take_message_suffix() : "";
  if (response.quotes_model_output()) output_suffix.clear();
  if (!response.result().failure().empty())
    response.mutable_result()->mutable_failure()->append(output_suffix);
  if (response.error_code() == static_cast<int>(ErrorCode::kModelFailure))
    response.mutable_error_message()->append(output_suffix);
  if (response.error_code() != 0) {
    handle_response(Error{static_cast<ErrorCode>(response.error_code()), response.error_message()});
  } else {
    handle_response(std::move(response));
  }
}

void WorkerProcess::handle_input_demand(const pb::InputDemand& demand) {
  if (demand.has_awaited_part())
    input_wait_ = InputWait{demand.awaited_part(), std::chrono::steady_clock::now()};
  request_input_(demand);
}

void WorkerProcess::renew_input_request() {
  if (!input_wait_) return;
  pb::InputDemand demand;
  *demand.mutable_awaited_part() = input_wait_->part;
  const Digest& digest = demand.awaited_part().blob().digest();
  if (++input_wait_->interval_count <= kInputWaitTimeout.count) return request_input_(demand);
  exit_error_code_ = ErrorCode::kUnavailable;
  terminate(fmt::format("waited {} heartbeat intervals for its input with sha256={}",
                        kInputWaitTimeout.count, format_hex(digest)));
}

void WorkerProcess::provide_input(const BlobStore& store, const BlobHandle& blob) {
  if (!is_running() || !input_wait_ || input_wait_->part.blob().digest() != blob->digest) return;
  input_wait_time_ += std::chrono::steady_clock::now() - input_wait_->counted_until;
  input_wait_.reset();
  provided_input_ = blob;
  pb::WorkerRequest message;
  *message.mutable_provided_input() = make_worker_input(store, blob);
  write_message(message);
}

std::chrono::steady_clock::duration WorkerProcess::take_input_wait_time() {
  const auto now = std::chrono::steady_clock::now();
  if (input_wait_) input_wait_time_ += now - std::exchange(input_wait_->counted_until, now);
  return std::exchange(input_wait_time_, {});
}

std::chrono::steady_clock::duration WorkerProcess::take_hash_time() {
  const auto now = std::chrono::steady_clock::now();
  if (hash_counted_until_) hash_time_ += now - std::exchange(*hash_counted_until_, now);
  return std::exchange(hash_time_, {});
}

// Asio reuses the state of a closed descriptor, whose pending event then completes this wait early.
void WorkerProcess::wait_for_exit(const std::function<void()>& handle_reaped) {
  process_descriptor_.async_wait(
      asio::posix::descriptor_base::wait_read,
      [self = shared_from_this(), handle_reaped](boost::system::error_code error) {
        if (!error && !has_exited(self->process_id_)) return self->wait_for_exit(handle_reaped);
        self->handle_exit();
        handle_reaped();
      });
}

void WorkerProcess::handle_exit() {
  const int status = reap_process();
  channel_.close();
  stop_timer_.cancel();
  Error error =
      make_error(exit_error_code_, "the model {}",
                 termination_reason_.empty() ? describe_wait_status(status) : termination_reason_);
  const std::string output_suffix = output_->take_message_suffix();
  output_->stop_forwarding();
  if (!error.message.ends_with(kOutOfMemoryDescription)) error.message += output_suffix;
  for (const ResponseHandler& handle_response : std::exchange(response_handlers_, {})) {
    handle_response(error);
  }
}

int WorkerProcess::reap_process() {
  // Until the leader is reaped, its group ID cannot be reused.
  send_signal(SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process_id_, &status, 0));
  is_reaped_ = true;
  return status;
}

void WorkerProcess::send_signal(int signal_number) const {
  if (!is_reaped_) signal_process_tree(process_id_, signal_number);
}

void WorkerProcess::suspend() {
  creation_timer_.suspend();
  if (!std::exchange(is_suspended_, true)) send_signal(SIGSTOP);
}

void WorkerProcess::resume() {
  creation_timer_.resume();
  if (std::exchange(is_suspended_, false)) continue_until_idle();
}

// Unlike a heartbeat thread, the kernel's state cannot mistake a worker that waits for a core, or
// is still being loaded, for a silent one.
bool WorkerProcess::is_stopped() const {
  siginfo_t status{};
  return waitid(P_PID, process_id_, &status, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
         (status.si_pid != 0 || is_model_stopped(process_id_));
}

void WorkerProcess::monitor_process(std::chrono::microseconds interval,
                                    int stopped_interval_count) {
  if (stopped_interval_count >= kFailureTimeout.count) {
    exit_error_code_ = ErrorCode::kUnavailable;
    return terminate(
        fmt::format("was paused by a signal for {} heartbeat intervals", stopped_interval_count));
  }
  stop_timer_.expires_after(interval);
  stop_timer_.async_wait([=, weak_self = weak_from_this()](boost::system::error_code) {
    const auto self = weak_self.lock();
    if (!self || !self->is_running()) return;
    if (!self->response_handlers_.empty()) unbind_descendants(self->process_id_);
    self->renew_input_request();
    const bool is_silent = !self->is_suspended_ && self->is_stopped();
    self->monitor_process(interval, is_silent ? stopped_interval_count + 1 : 0);
  });
}

// A child that the model forks around a suspension can get the SIGSTOP and miss the SIGCONT.
void WorkerProcess::continue_until_idle() {
  send_signal(SIGCONT);
  if (response_handlers_.empty()) return;
  continue_timer_.expires_after(kContinueInterval);
  continue_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code error) {
    const auto self = weak_self.lock();
    if (!error && self && !self->is_suspended_) self->continue_until_idle();
  });
}

void WorkerProcess::terminate(std::string reason) {
  if (!is_running()) return;
  termination_reason_ = std::move(reason);
  send_signal(SIGKILL);
}

}  // namespace parareal
