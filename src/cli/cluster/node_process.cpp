#include "cli/cluster/node_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "common/atomic_file.h"
#include "common/file.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

// Returns the one-letter state of proc(5), or 'X' if there is no such process.
char read_process_state(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? 'X' : line[name_end + 2];
}

// Runs in the child between fork and exec, so it makes async-signal-safe calls only.
[[noreturn]] void execute_node(char* const* arguments, int null_descriptor, int log_descriptor,
                               ProcessLifetime lifetime) {
  if (lifetime == ProcessLifetime::kUntilParentExits) prctl(PR_SET_PDEATHSIG, SIGKILL);
  setsid();
  dup2(null_descriptor, STDIN_FILENO);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  // An inherited pipe would keep the caller of `cluster up` waiting for end of file.
  closefrom(STDERR_FILENO + 1);
  execv(arguments[0], arguments);
  _exit(127);
}

}  // namespace

Result<void> NodeProcess::start(ProcessLifetime lifetime) const {
  std::string executable = fs::read_symlink("/proc/self/exe").replace_filename("parareald");
  if (access(executable.c_str(), X_OK) != 0) return make_errno_error("execute", executable);
  const Result<FileDescriptor> null_device = open_file("/dev/null", O_RDONLY);
  RETURN_IF_ERROR(null_device);
  const Result<FileDescriptor> log = open_file(get_log_path(), O_WRONLY | O_CREAT | O_APPEND);
  RETURN_IF_ERROR(log);
  std::string option = "--config";
  std::string config_path = config_path_;
  const std::array<char*, 4> arguments{executable.data(), option.data(), config_path.data()};

  const pid_t pid = fork();
  if (pid == 0) execute_node(arguments.data(), null_device->get(), log->get(), lifetime);
  if (pid < 0) return make_errno_error("start", executable);
  return replace_file(get_pid_path(), fmt::format("{}\n", pid), Durability::kUntilReboot);
}

std::optional<pid_t> NodeProcess::find_pid() const {
  pid_t pid = 0;
  if (!(std::ifstream(get_pid_path()) >> pid) || pid <= 1) return std::nullopt;
  // A child of this process is the node even before its exec.
  if (const pid_t reaped_pid = waitpid(pid, nullptr, WNOHANG); reaped_pid >= 0) {
    return reaped_pid == 0 ? std::optional(pid) : std::nullopt;
  }
  // Unlike the arguments, this link follows a rename of the cluster's directory.
  std::error_code ignored_error;
  const fs::path log_path = fs::read_symlink(fmt::format("/proc/{}/fd/2", pid), ignored_error);
  // The name of a rotated or deleted log has a suffix.
  if (log_path.native().starts_with(get_log_path().native())) return pid;
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument == config_path_.native()) return pid;
  }
  return std::nullopt;
}

bool NodeProcess::is_paused() const {
  const std::optional<pid_t> pid = find_pid();
  return pid && read_process_state(*pid) == 'T';
}

void NodeProcess::send_signal(int signal_number) const {
  if (const std::optional<pid_t> pid = find_pid()) kill(*pid, signal_number);
}

fs::path NodeProcess::get_log_path() const { return config_path_.parent_path() / "node.log"; }

std::string NodeProcess::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

fs::path NodeProcess::get_pid_path() const { return config_path_.parent_path() / "node.pid"; }

}  // namespace parareal::cli
