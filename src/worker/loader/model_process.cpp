#include "worker/loader/model_process.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "worker/loader/model_environment.h"

namespace parareal {

Result<std::unique_ptr<ModelProcess>> ModelProcess::start(
    const std::string& model_name, const std::function<int(int socket)>& serve) {
  std::unique_ptr<ModelProcess> process(new ModelProcess);
  if (needs_temporary_directories(model_name)) {
    const std::filesystem::path directory = add_temporary_suffix(get_temporary_root() / "parareal");
    RETURN_IF_ERROR(create_temporary_directory(directory));
    process->temporary_directory_ = directory;
  }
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
  // mpirun would consume the input of the script that calls the client.
  if (std::freopen("/dev/null", "r", stdin) == nullptr) _exit(EXIT_FAILURE);
  if (!process->temporary_directory_.empty())
    use_temporary_directories(process->temporary_directory_);
  std::exit(serve(child_socket.get()));  // Unlike _exit, it flushes a Fortran model's output.
}

ModelProcess::~ModelProcess() {
  // Closing the socket would not do, because later children have copies of it.
  shutdown(socket_.get(), SHUT_RDWR);
  wait_for_exit();
  if (!temporary_directory_.empty()) remove_temporary_directories(temporary_directory_);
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
