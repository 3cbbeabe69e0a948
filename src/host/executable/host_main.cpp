// The host executable, which HostProcess starts in the model's scratch directory as
//
//   parareal-host library PATH
//   parareal-host program PATH ARGUMENT...
//   parareal-host command DIRECTORY PATH ARGUMENT...
//
// A child process runs the model: it loads the library, or executes the program, which serves the
// channel itself, or executes the command in DIRECTORY, without a channel.
// The parent runs no model code. It kills all its descendants as soon as that child
// or the service has ended, and then ends as the child did.
//
// A service that runs as root also starts the sandbox through it; see root_confinement.h:
//
//   parareal-host confine BWRAP_PATH ARGUMENT...
#include <fcntl.h>
#include <linux/keyctl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <tuple>

#include "host/channel.h"
#include "host/executable/library_server.h"
#include "host/executable/root_confinement.h"

namespace parareal::host {
namespace {

// The terminal would take input from the model, and the keyring may hold Kerberos credentials.
void drop_inherited_state() {
  if (const int terminal = open("/dev/tty", O_RDONLY); terminal >= 0) {
    ioctl(terminal, TIOCNOTTY);
    close(terminal);
  }
  syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, nullptr);
  umask(S_IWGRP | S_IWOTH);
  close(kExecutableDescriptor);
}

// The path of a Unix socket has at most 107 bytes, so the scratch directory needs a short name.
// Only a sandbox has given it one already.
void name_scratch_directory() {
  std::array<char, 32> process_id{};
  std::ignore = readlink("/proc/self", process_id.data(), process_id.size() - 1);
  const std::string path = std::string("/proc/") + process_id.data() + "/cwd";
  for (const char* name : {"TMPDIR", "HOME"}) setenv(name, path.c_str(), /*replace=*/0);
}

int run_model(char** arguments) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "parareal-model");
  if (std::strcmp(arguments[1], "library") == 0) return serve_library(arguments[2]);
  const bool is_command = std::strcmp(arguments[1], "command") == 0;
  char** program_arguments = arguments + (is_command ? 3 : 2);
  if (is_command) {
    for (int descriptor = kSocketDescriptor; descriptor < kHostDescriptorCount; ++descriptor)
      close(descriptor);
  }
  if (!is_command || chdir(arguments[2]) == 0) execvp(program_arguments[0], program_arguments);
  std::fprintf(stderr, "error: cannot run %s: %s\n", program_arguments[0], std::strerror(errno));
  return EXIT_FAILURE;
}

// Returns the wait status of `model_id`, or 0 if the service has ended first. Reaps orphans.
int wait_for_model(pid_t model_id, const sigset_t& child_signal) {
  std::array requests = {pollfd{signalfd(-1, &child_signal, 0), POLLIN, 0},
                         pollfd{kLifetimeDescriptor, POLLIN, 0}};
  while (requests[0].fd >= 0 &&
         TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), -1)) > 0) {
    signalfd_siginfo signal_info;
    if (requests[0].revents != 0)
      std::ignore = read(requests[0].fd, &signal_info, sizeof(signal_info));
    int status = 0;
    for (pid_t child_id = 0; (child_id = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (child_id == model_id) return status;
    }
    if (requests[1].revents != 0) break;
  }
  return 0;
}

// This process is a subreaper, so the children of each one that dies become its own.
void kill_descendants() {
  do {
    std::FILE* children = std::fopen("/proc/thread-self/children", "r");
    if (children == nullptr) return;
    for (std::array<char, 16> word{}; std::fscanf(children, "%15s", word.data()) == 1;)
      kill(std::strtol(word.data(), nullptr, 10), SIGKILL);
    std::fclose(children);
  } while (wait(nullptr) > 0);
}

int exit_with_status(int wait_status) {
  if (WIFEXITED(wait_status)) return WEXITSTATUS(wait_status);
  prctl(PR_SET_DUMPABLE, 0);
  std::raise(WTERMSIG(wait_status));
  return kSignalExitCodeOffset + WTERMSIG(wait_status);
}

int run_host(char** arguments) {
  prctl(PR_SET_NAME, kHostProcessName);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  drop_inherited_state();
  name_scratch_directory();
  // The service's end resumes this process if it is suspended.
  fcntl(kLifetimeDescriptor, F_SETOWN, getpid());
  fcntl(kLifetimeDescriptor, F_SETSIG, SIGCONT);
  fcntl(kLifetimeDescriptor, F_SETFL, O_ASYNC);

  sigset_t child_signal;
  sigemptyset(&child_signal);
  sigaddset(&child_signal, SIGCHLD);
  sigprocmask(SIG_BLOCK, &child_signal, nullptr);
  const pid_t model_id = fork();
  if (model_id < 0) {
    std::perror("cannot start the model's process");
    return EXIT_FAILURE;
  }
  if (model_id == 0) {
    sigaddset(&child_signal, SIGHUP);  // The service has blocked it.
    sigprocmask(SIG_UNBLOCK, &child_signal, nullptr);
    close(kLifetimeDescriptor);
    return run_model(arguments);
  }
  // Nothing in a sandbox can then signal or trace this process.
  if (getpid() == 1) prctl(PR_SET_DUMPABLE, 0);
  // This process keeps the channel open, so the service sees its end only once the status is known.
  const int wait_status = wait_for_model(model_id, child_signal);
  kill_descendants();
  return exit_with_status(wait_status);
}

}  // namespace
}  // namespace parareal::host

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  if (std::strcmp(arguments[1], "confine") == 0)
    return parareal::host::execute_confined_sandbox(arguments + 2);
  return parareal::host::run_host(arguments);
}
