// A forked process for one instance of a model, which isolates it as a worker does.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "common/file.h"

namespace parareal {

class ModelProcess {
 public:
  // The child gets a private TMPDIR, calls `serve` with its end of a socket pair, and exits with
  // the returned code. It dies with the calling thread, which must be the only busy one.
  static Result<std::unique_ptr<ModelProcess>> start(const std::string& model_name,
                                                     const std::function<int(int socket)>& serve);
  ModelProcess(const ModelProcess&) = delete;
  // Gives the child an end of file, waits for its exit and removes its TMPDIR.
  ~ModelProcess();

  int get_socket() const { return socket_.get(); }
  void send_signal(int signal_number) const;
  // The socket does not show it if a process that the model has forked has a copy.
  bool has_exited();
  // Returns the status of waitpid(2).
  int wait_for_exit();

 private:
  ModelProcess() = default;

  pid_t process_id_ = -1;
  int wait_status_ = 0;
  FileDescriptor socket_;
  std::filesystem::path scratch_prefix_;
};

}  // namespace parareal
