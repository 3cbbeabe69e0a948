#include "worker/loader/model_process.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "host/scratch_directory.h"

namespace parareal {

Result<std::unique_ptr<ModelProcess>> ModelProcess::start(
    const std::string& /*model_name*/, const std::function<int(int socket)>& serve) {
  std::unique_ptr<ModelProcess> process(new ModelProcess);
  process->scratch_prefix_ = add_temporary_suffix(get_temporary_root() / "parareal");
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create", "a socket pair");
  }
  process->socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t parent_id = getpid();
  std::fflush(nullptr);
  process->process_id_ = fork();
  if (process->process_id_ < 0) return make_errno_error("start", "a process for the model");
  if (process->process_id_ > 0) return process;

  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_id) _exit(EXIT_FAILURE);
  set_scratch_prefix(process->scratch_prefix_);
  std::exit(serve(child_socket.get()));
}

ModelProcess::~ModelProcess() {
  // Closing the socket would not do, because later children have copies of it.
  shutdown(socket_.get(), SHUT_RDWR);
  wait_for_exit();
  remove_scratch_directories(scratch_prefix_);
}

void ModelProcess::send_signal(int signal_number) const {
  if (process_id_ > 0) kill(process_id_, signal_number);
}

bool ModelProcess::has_exited() {
  if (process_id_ > 0 && waitpid(process_id_, &wait_status_, WNOHANG) != 0) process_id_ = -1;
  return process_id_ < 0;
}

int ModelProcess::wait_for_exit() {
  if (process_id_ > 0) TEMP_FAILURE_RETRY(waitpid(process_id_, &wait_status_, 0));
  process_id_ = -1;
  return wait_status_;
}

}  // namespace parareal
