#include "host/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <mutex>

#include "host/channel.h"
#include "host/stack_size.h"

namespace parareal::host {
namespace {

std::vector<char*> list_pointers(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Returns 0 or an error number.
int spawn_process(const HostCommand& command, const posix_spawn_file_actions_t& actions,
                  pid_t& process_id) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  // As in a worker, so that a child which is being forked during a suspension is resumed.
  sigemptyset(&signals);
  sigaddset(&signals, SIGCONT);
  // A suspended group gets SIGHUP when its service dies. It would kill only the parent process of
  // bubblewrap, for which the child waits forever during the set-up.
  sigaddset(&signals, SIGHUP);
  posix_spawnattr_setsigmask(&attributes, &signals);
  // Not a new session: its scheduler autogroup would cancel the effect of the nice value.
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);
  // posix_spawn has no attribute for a limit, and the program's memory layout depends on this one.
  static std::mutex limit_mutex;
  const std::scoped_lock lock(limit_mutex);
  rlimit stack_limit{};
  getrlimit(RLIMIT_STACK, &stack_limit);
  const rlimit child_limit{std::min<rlim_t>(command.stack_size_bytes.value_or(stack_limit.rlim_cur),
                                            stack_limit.rlim_max),
                           stack_limit.rlim_max};
  setrlimit(RLIMIT_STACK, &child_limit);
  const int error_number = posix_spawn(&process_id, command.arguments[0].c_str(), &actions,
                                       &attributes, list_pointers(command.arguments).data(),
                                       list_pointers(command.environment).data());
  setrlimit(RLIMIT_STACK, &stack_limit);
  posix_spawnattr_destroy(&attributes);
  return error_number;
}

// The result is no valid signal if the process has exited by itself.
int get_signal_number(int wait_status, bool is_sandboxed) {
  if (is_sandboxed && WIFEXITED(wait_status))
    return WEXITSTATUS(wait_status) - kSignalExitCodeOffset;
  return WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
}

}  // namespace

Result<FileDescriptor> create_memory_file(const char* name, std::span<const std::byte> content) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (file.get() < 0 || !write_exactly(file.get(), content) ||
      lseek(file.get(), 0, SEEK_SET) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return make_errno_error("create the memory file", name);
  }
  return file;
}

// Returns the other end.
Result<FileDescriptor> connect_socket(FileDescriptor& socket) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_errno_error("create", "a socket pair");
  socket = FileDescriptor(ends[0]);
  return FileDescriptor(ends[1]);
}

std::string describe_exit(int wait_status, bool is_sandboxed) {
  const int signal_number = get_signal_number(wait_status, is_sandboxed);
  if (signal_number <= 0 || signal_number >= NSIG)
    return fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  return fmt::format("died of signal {} ({})", signal_number, strsignal(signal_number));
}

std::string describe_model_exit(int wait_status, bool is_sandboxed) {
  std::string description = describe_exit(wait_status, is_sandboxed);
  if (get_signal_number(wait_status, is_sandboxed) != SIGSEGV) return description;
  return fmt::format("{}; if its stack has overflowed, raise its variable {}", description,
                     kStackSizeVariable);
}

Result<ChildProcess> start_child_process(const HostCommand& command,
                                         const std::filesystem::path& working_directory,
                                         std::span<const int> descriptors) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_errno_error("create", "a pipe");
  ChildProcess process{.output_pipe = FileDescriptor(ends[0])};
  const FileDescriptor child_output(ends[1]);
  std::vector<int> sources = {child_output.get(), child_output.get()};
  sources.insert(sources.end(), descriptors.begin(), descriptors.end());
  // The copies lie above all targets, so no dup2 overwrites the source of a later one.
  const int descriptor_count = STDOUT_FILENO + static_cast<int>(sources.size());
  std::vector<FileDescriptor> copies;
  for (const int source : sources) {
    if (copies.emplace_back(fcntl(source, F_DUPFD_CLOEXEC, descriptor_count)).get() < 0)
      return make_errno_error("copy", "a descriptor");
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int target = STDOUT_FILENO; const FileDescriptor& copy : copies)
    posix_spawn_file_actions_adddup2(&actions, copy.get(), target++);
  posix_spawn_file_actions_addclosefrom_np(&actions, descriptor_count);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addchdir_np(&actions, working_directory.c_str());
  const int error_number = spawn_process(command, actions, process.process_id);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  if (error_number != 0) return make_errno_error("run", command.arguments[0]);
  return process;
}

int wait_for_exit(const ChildProcess& process) {
  // The ID stays reserved until waitpid. A killed bubblewrap leaves such a waiting child.
  siginfo_t exit_info{};
  if (TEMP_FAILURE_RETRY(waitid(P_PID, process.process_id, &exit_info, WEXITED | WNOWAIT)) == 0)
    kill(-process.process_id, SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process.process_id, &status, 0));
  return status;
}

Result<void> run_command(const HostCommand& command) {
  const Result<ChildProcess> process = start_child_process(command, "/", {});
  RETURN_IF_ERROR(process);
  std::string output;
  for (char byte = 0; TEMP_FAILURE_RETRY(read(process->output_pipe.get(), &byte, 1)) == 1;)
    output.push_back(byte);
  if (wait_for_exit(*process) == 0) return {};
  return Error{ErrorCode::kIo, output.substr(0, output.find_last_not_of('\n') + 1)};
}

}  // namespace parareal::host
