#include "worker/process/process_spawner.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <vector>

#include "gang_runtime/mesh/session_socket.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

constexpr int kKillPipeDescriptor = kWorkerDescriptorSocket + 1;

// This process's environment, with which malloc also asks for transparent huge pages. Every state
// is a new allocation, and would otherwise take a page fault per 4 KiB.
std::vector<const char*> list_worker_variables() {
  std::vector<const char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) variables.push_back(*variable);
  if (std::getenv("GLIBC_TUNABLES") == nullptr)
    variables.push_back("GLIBC_TUNABLES=glibc.malloc.hugetlb=1");
  variables.push_back(nullptr);
  return variables;
}

// Returns 0 or an error number.
int spawn_process(const WorkerCommand& command, int channel, int descriptor_socket, int kill_pipe,
                  int output_pipe, SpawnedProcess& process) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // Each descriptor was opened after both ends of the previous one, so no dup2 overwrites it.
  posix_spawn_file_actions_adddup2(&actions, channel, kWorkerChannelDescriptor);
  posix_spawn_file_actions_adddup2(&actions, descriptor_socket, kWorkerDescriptorSocket);
  posix_spawn_file_actions_adddup2(&actions, kill_pipe, kKillPipeDescriptor);
  posix_spawn_file_actions_adddup2(&actions, output_pipe, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_pipe, STDERR_FILENO);
  // Asio does not set FD_CLOEXEC on its sockets.
  posix_spawn_file_actions_addclosefrom_np(&actions, kKillPipeDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t restored_signals;  // The daemon ignores them, and exec would inherit that.
  sigemptyset(&restored_signals);
  sigaddset(&restored_signals, SIGPIPE);
  sigaddset(&restored_signals, SIGXFSZ);
  posix_spawnattr_setsigdefault(&attributes, &restored_signals);
  // Linux discards a SIGCONT that is neither blocked nor handled before it reaches a child that is
  // being forked, which then stays stopped. A blocked SIGCONT still resumes the process.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGCONT);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  // Not a new session: its scheduler autogroup would cancel the effect of the worker's nice value.
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);

  const std::array<const char*, 5> arguments = {"parareald", kWorkerFlag,

                                                command.bundle_cache_directory.c_str(),
                                                process.scratch_prefix.c_str(), nullptr};
  const int error_number = posix_spawn(&process.process_id, command.executable.c_str(), &actions,
                                       &attributes, const_cast<char**>(arguments.data()),
                                       const_cast<char**>(list_worker_variables().data()));
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

// Signal-driven I/O on the pipe's read end: its end of file sends SIGKILL to the process group.
// Unlike PR_SET_PDEATHSIG, this also reaches the programs that a model has started.
bool arm_kill_pipe(int read_end, pid_t process_group_id) {
  return fcntl(read_end, F_SETOWN, -process_group_id) == 0 &&
         fcntl(read_end, F_SETSIG, SIGKILL) == 0 && fcntl(read_end, F_SETFL, O_ASYNC) == 0;
}

}  // namespace

Result<SpawnedProcess> spawn_worker(const WorkerCommand& command) {
  const auto make_spawn_error = [&] { return make_errno_error("start", "a worker process"); };
  SpawnedProcess process;
  auto channels = create_socket_pair(SOCK_STREAM);
  RETURN_IF_ERROR(channels);
  process.channel = std::move(channels->front());
  auto descriptor_sockets = create_socket_pair(SOCK_SEQPACKET);
  RETURN_IF_ERROR(descriptor_sockets);
  process.descriptor_socket = std::move(descriptor_sockets->front());
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_spawn_error();
  const FileDescriptor child_pipe(ends[0]);
  process.kill_pipe = FileDescriptor(ends[1]);
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_spawn_error();
  process.output_pipe = FileDescriptor(ends[0]);
  const FileDescriptor child_output(ends[1]);
  if (fcntl(process.output_pipe.get(), F_SETFL, O_NONBLOCK) != 0) return make_spawn_error();

  if (command.directories != nullptr) process.scratch_prefix = command.directories->make_path();
  errno = spawn_process(command, channels->back().get(), descriptor_sockets->back().get(),
                        child_pipe.get(), child_output.get(), process);
  if (errno != 0) return make_spawn_error();
  process.process_descriptor =
      FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process.process_id, 0)));
  if (process.process_descriptor.get() < 0 ||
      !arm_kill_pipe(child_pipe.get(), process.process_id)) {
    const Error error = make_spawn_error();
    kill(process.process_id, SIGKILL);
    waitpid(process.process_id, nullptr, 0);
    return error;
  }
  return process;
}

}  // namespace parareal
