// Starts worker processes.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>

#include "common/file.h"
#include "worker/process/worker_directories.h"

namespace parareal {

struct WorkerCommand {
  // The default stays this very program after an upgrade has replaced its file.
  std::filesystem::path executable = "/proc/self/exe";
  // Outlives the workers. If it is null, they share this process's TMPDIR.
  const WorkerDirectories* directories = nullptr;
  std::chrono::microseconds heartbeat_interval = std::chrono::seconds(1);
  // The daemon unpacks a problem's bundle there before it starts a worker for it.
  std::filesystem::path bundle_cache_directory{};
};

// A child that leads its own process group. The caller reaps it.
struct SpawnedProcess {
  pid_t process_id = -1;
  FileDescriptor channel;
  FileDescriptor descriptor_socket;
  FileDescriptor output_pipe;         // Its standard output and error. Does not block.
  FileDescriptor process_descriptor;  // Readable once the child has exited.
  // When this closes, as it does if the daemon is killed, the kernel kills the whole group.
  FileDescriptor kill_pipe;
  std::filesystem::path scratch_prefix;  // Empty if it has the default one.
};

Result<SpawnedProcess> spawn_worker(const WorkerCommand& command);

}  // namespace parareal
