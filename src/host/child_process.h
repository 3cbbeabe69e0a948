// A child process that inherits only the given descriptors and environment.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>

#include "common/file.h"
#include "host/isolation.h"

namespace parareal::host {

// The default capacity of a pipe, so one read empties it.
inline constexpr size_t kOutputChunkSizeBytes = size_t{64} << 10;

// It leads its own process group, so neither a terminal's signals nor its own cross over.
struct ChildProcess {
  pid_t process_id = -1;
  FileDescriptor output_pipe;  // Its standard output and error.
};

// Both create descriptors for a child. The second returns the other end of `socket`.
Result<FileDescriptor> create_memory_file(const char* name,
                                          std::span<const std::byte> content = {});
Result<FileDescriptor> connect_socket(FileDescriptor& socket);

// `descriptors` become the child's from 3 on. The caller reaps the child.
Result<ChildProcess> start_child_process(const HostCommand& command,
                                         const std::filesystem::path& working_directory,
                                         std::span<const int> descriptors);
// Returns the status of waitpid(2), and kills the rest of the process group.
int wait_for_exit(const ChildProcess& process);
// Completes a sentence, as "exited with code 1" does.
std::string describe_exit(int wait_status, bool is_sandboxed);
// The same for a process that has run a model, with the remedy for a stack overflow.
std::string describe_model_exit(int wait_status, bool is_sandboxed);
// Runs `command` to its end. If it fails, the error's message is its output.
Result<void> run_command(const HostCommand& command);

}  // namespace parareal::host
