#include "worker/python/python_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "worker/fingerprint/open_tracer.h"

namespace parareal {
namespace {

// Drops the working directory from the module path, and executes the first line of the socket.
constexpr const char* kBootstrapProgram =
    "import sys; sys.path[:] = filter(None, sys.path); import json; "
    "exec(compile(json.loads(sys.stdin.readline()), '<parareal>', 'exec'))";

// Precedes each message: the size of its JSON header in bytes, and its value count.
using MessageSizes = std::array<uint64_t, 2>;

int wait_for_status(pid_t process_id) {
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
  return status;
}

// As in python_adapter.py. Shell scripts that wrap an interpreter use lower descriptors.
constexpr int kLogDescriptor = 18;
constexpr int kTracerDescriptor = 19;

// The environment of this process, in which LD_PRELOAD begins with the tracer.
std::vector<std::string> make_environment() {
  const char* libraries = std::getenv("LD_PRELOAD");
  std::vector entries = {fmt::format("LD_PRELOAD=/proc/self/fd/{} {}", kTracerDescriptor,
                                     libraries == nullptr ? "" : libraries),
                         fmt::format("{}=/proc/self/fd/{}", PARAREAL_LOG_VARIABLE, kLogDescriptor)};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with("LD_PRELOAD=")) entries.emplace_back(*entry);
  }
  return entries;
}

}  // namespace

Result<PythonProcess> PythonProcess::start(const std::string& name,
                                           const std::filesystem::path& path) {
  PythonProcess process;
  // This copy cannot have the number that the tracer gets in the child.
  const FileDescriptor log(
      fcntl(process.open_log_.get_descriptor(), F_DUPFD_CLOEXEC, kTracerDescriptor + 1));
  const FileDescriptor tracer(memfd_create("open_tracer", MFD_CLOEXEC));
  if (log.get() < 0 || tracer.get() < 0 ||
      !write_exactly(tracer.get(), get_open_tracer_library())) {
    return make_errno_error("create", "a memory file");
  }
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create", "a socket pair");
  }
  process.socket_ = FileDescriptor(sockets[0]);
  process.parent_process_id_ = getpid();

  // The iteration order of a set of strings, and so the bits of a sum over it, depend on the seed.
  setenv("PYTHONHASHSEED", "0", /*replace=*/1);
  const char* program = std::getenv("PARAREAL_PYTHON");
  if (program == nullptr || *program == '\0') program = "python3";
  const std::array<const char*, 8> arguments = {
      program, "-u", "-B", "-c", kBootstrapProgram, name.c_str(), path.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
  // A command's standard output may be JSON.
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, tracer.get(), kTracerDescriptor);
  posix_spawn_file_actions_adddup2(&actions, log.get(), kLogDescriptor);
  for (int descriptor = STDERR_FILENO + 1; descriptor < kLogDescriptor; ++descriptor)
    posix_spawn_file_actions_addclose(&actions, descriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kTracerDescriptor + 1);
  std::vector<std::string> environment = make_environment();
  std::vector<char*> entries(environment.size() + 1);
  std::ranges::transform(environment, entries.begin(), [](auto& entry) { return entry.data(); });
  const int error_number = posix_spawnp(&process.process_id_, program, &actions, nullptr,
                                        const_cast<char**>(arguments.data()), entries.data());
  posix_spawn_file_actions_destroy(&actions);
  close(sockets[1]);
  if (error_number != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot run PARAREAL_PYTHON={}: {}", program,
                      std::strerror(error_number));
  }
  process.process_descriptor_ =
      FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.process_id_, 0)));

  const std::string source_line = nlohmann::json(kPythonAdapterSource).dump() + "\n";
  if (!process.send_bytes(std::as_bytes(std::span(source_line))) || !process.receive_message()) {
    if (const int status = wait_for_status(process.process_id_); WIFSIGNALED(status)) {
      return make_error(ErrorCode::kUnavailable, "PARAREAL_PYTHON={} died of signal {}", program,
                        WTERMSIG(status));
    }
    return make_error(
        ErrorCode::kInvalidArgument,
        "PARAREAL_PYTHON={} cannot run models; expected Python 3.10 or later with NumPy", program);
  }
  process.open_log_.start_tracing(/*is_solver=*/false);
  process.description_ = process.exchange_messages({{"method", "import"}}).header;
  if (!process.description_.contains("error")) return process;
  wait_for_status(process.process_id_);
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(),
                    process.description_.at("error").get<std::string>());
}

bool PythonProcess::is_own_child() const { return parent_process_id_ == getpid(); }

PythonMessage PythonProcess::exchange_messages(const nlohmann::json& header,
                                               std::span<const double> values) const {
  const std::string text = header.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const MessageSizes sizes = {text.size(), values.size()};
  const std::string prefix =
      std::string(reinterpret_cast<const char*>(sizes.data()), sizeof(sizes)) + text;
  if (send_bytes(std::as_bytes(std::span(prefix))) && send_bytes(std::as_bytes(values))) {
    if (std::optional<PythonMessage> message = receive_message()) return *std::move(message);
  }
  const int status = wait_for_status(process_id_);
  if (WIFSIGNALED(status)) std::raise(WTERMSIG(status));
  std::_Exit(std::max(WEXITSTATUS(status), EXIT_FAILURE));
}

bool PythonProcess::wait_for_socket(int16_t events) const {
  std::array descriptors = {pollfd{socket_.get(), events, 0},
                            pollfd{process_descriptor_.get(), POLLIN, 0}};
  TEMP_FAILURE_RETRY(poll(descriptors.data(), descriptors.size(), /*timeout=*/-1));
  return descriptors[0].revents != 0 || descriptors[1].revents == 0;
}

// Unlike write_exactly, raises no SIGPIPE if the child has ended.
bool PythonProcess::send_bytes(std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent_size =
        send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent_size >= 0) {
      bytes = bytes.subspan(sent_size);
    } else if (errno != EAGAIN || !wait_for_socket(POLLOUT)) {
      return false;
    }
  }
  return true;
}

bool PythonProcess::receive_bytes(std::span<std::byte> bytes) const {
  // The child may have written its last message just before it ended.
  for (bool is_child_alive = true; !bytes.empty();) {
    const ssize_t received_size = recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (received_size > 0) {
      bytes = bytes.subspan(received_size);
    } else if (received_size < 0 && errno == EAGAIN && is_child_alive) {
      is_child_alive = wait_for_socket(POLLIN);
    } else {
      return false;
    }
  }
  return true;
}

std::optional<PythonMessage> PythonProcess::receive_message() const {
  const auto receive_into = [this](auto& buffer) {
    return receive_bytes(std::as_writable_bytes(std::span(buffer)));
  };
  MessageSizes sizes{};
  if (!receive_into(sizes)) return std::nullopt;
  std::string text(sizes[0], '\0');
  std::vector<double> values(sizes[1]);
  if (!receive_into(text) || !receive_into(values)) return std::nullopt;
  return PythonMessage{nlohmann::json::parse(text), std::move(values)};
}

}  // namespace parareal
