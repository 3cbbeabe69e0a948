// The incomplete output of a command, for the cases in which no destructor removes it: a fatal
// signal, or the death of the forked process that writes it.
#pragma once

#include <filesystem>

#include "common/file.h"

namespace parareal::cli {

// Creates the list, which processes that are forked later share. Call it before any thread starts.
void create_temporary_path_list();
// `path` is absolute, is from add_temporary_suffix, and is a file or a directory of files.
void register_temporary_path(const std::filesystem::path& path);
// Removes the registered paths that still exist. Async-signal-safe. Does nothing in a forked
// process.
void remove_temporary_paths();

// While it exists, a child process removes the registered paths if this process is killed. Create
// it before any large allocation, which the child would share.
class CleanupProcess {
 public:
  CleanupProcess();
  CleanupProcess(const CleanupProcess&) = delete;
  CleanupProcess& operator=(const CleanupProcess&) = delete;
  ~CleanupProcess();

 private:
  FileDescriptor pipe_writer_;  // The child waits for its end of file.
  pid_t process_id_ = -1;
};

}  // namespace parareal::cli
