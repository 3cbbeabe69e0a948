// A child process that inherits only the given descriptors and environment.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>

#include "common/file.h"
#include "host/isolation.h"

namespace parareal::host {

// It leads its own process group, so neither a terminal's signals nor its own cross over.
struct ChildProcess {
  pid_t process_id = -1;
  FileDescriptor output_pipe;  // Its standard output and error.
};

// `descriptors` become the child's from 3 on. The caller reaps the child.
Result<ChildProcess> start_child_process(const HostCommand& command,
                                         const std::filesystem::path& working_directory,
                                         std::span<const int> descriptors);
// Returns the status of waitpid(2).
int wait_for_exit(const ChildProcess& process);
// Runs `command` to its end. If it fails, the error's message is its output.
Result<void> run_command(const HostCommand& command);

}  // namespace parareal::host
