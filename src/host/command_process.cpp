#include "host/command_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "common/steady_time.h"
#include "host/channel.h"
#include "host/child_process.h"
#include "host/embedded_files.h"
#include "host/free_space.h"
#include "host/scratch_directory.h"

namespace parareal {
namespace host {
namespace {

namespace fs = std::filesystem;

constexpr int kMonitorPeriodMs = 1000;
constexpr int kSpacePollPeriodMs = 5;

// Its cause may be a passing limit of this host, so it is no refusal of the job.
Result<void> check_host(const ModelImage& image) {
  const Result<void> outcome = check_isolation(image.isolation);
  return outcome ? outcome : Error{ErrorCode::kResourceExhausted, outcome.error().message};
}

bool has_exited(const ChildProcess& child) {
  siginfo_t status{};
  return waitid(P_PID, child.process_id, &status, WEXITED | WNOHANG | WNOWAIT) != 0 ||
         status.si_pid != 0;
}

// Returns once the host has ended. The pipe alone would not show that: the descendants of a killed
// host may keep it open.
Result<void> copy_output(const ChildProcess& child, const fs::path& output_path, bool is_quiet,
                         const CommandMonitor& monitor) {
  const Result<FileDescriptor> file = open_file(output_path, O_WRONLY | O_CREAT | O_EXCL);
  RETURN_IF_ERROR(file);
  std::array<std::byte, kOutputChunkSizeBytes> buffer;
  for (double monitor_time_s = get_steady_time_s();;) {
    if (pollfd request{child.output_pipe.get(), POLLIN, 0};
        poll(&request, 1, kSpacePollPeriodMs) > 0) {
      const ssize_t size_bytes = TEMP_FAILURE_RETRY(read(request.fd, buffer.data(), buffer.size()));
      if (size_bytes <= 0) return {};
      const std::span bytes = std::span(buffer).first(size_bytes);
      if (!write_exactly(file->get(), bytes)) return make_errno_error("write", output_path);
      if (!is_quiet) std::ignore = write_exactly(STDERR_FILENO, bytes);
    } else if (has_exited(child) && poll(&request, 1, 0) == 0) {
      return {};
    }
    RETURN_IF_ERROR(check_free_space(output_path.parent_path()));
    if (get_steady_time_s() < monitor_time_s + 1e-3 * kMonitorPeriodMs) continue;
    monitor_time_s = get_steady_time_s();
    RETURN_IF_ERROR(monitor(child.process_id));
  }
}

Result<void> run_host(const ModelImage& image, const ModelCommand& command,
                      const fs::path& scratch_directory, const fs::path& output_path,
                      const CommandMonitor& monitor) {
  const Result<HostCommand> host_command = make_host_command(image, scratch_directory, &command);
  RETURN_IF_ERROR(host_command);
  FileDescriptor lifetime_socket;
  const std::array files = {open_file("/dev/null", O_RDONLY), connect_socket(lifetime_socket),
                            create_memory_file("parareal-host", get_host_executable())};
  for (const Result<FileDescriptor>& file : files) RETURN_IF_ERROR(file);
  std::array<int, kHostDescriptorCount - kSocketDescriptor> descriptors{};
  descriptors.fill(files[0]->get());
  descriptors[kLifetimeDescriptor - kSocketDescriptor] = files[1]->get();
  descriptors[kExecutableDescriptor - kSocketDescriptor] = files[2]->get();
  const Result<ChildProcess> child =
      start_child_process(*host_command, scratch_directory, descriptors);
  if (!child) RETURN_IF_ERROR(check_host(image));
  RETURN_IF_ERROR(child);

  Result<void> outcome = copy_output(*child, output_path, command.is_quiet, monitor);
  if (!outcome) shutdown(lifetime_socket.get(), SHUT_RDWR);
  const int wait_status = wait_for_exit(*child);
  RETURN_IF_ERROR(outcome);
  RETURN_IF_ERROR(check_free_space(output_path.parent_path()));
  RETURN_IF_ERROR(probe_free_space(output_path.parent_path()));
  if (wait_status == 0) return {};
  RETURN_IF_ERROR(check_host(image));
  return make_error(ErrorCode::kModelFailure, "the command {}",
                    describe_model_exit(wait_status, image.isolation == pb::ISOLATION_NAMESPACE));
}

}  // namespace
}  // namespace host

Result<void> run_model_command(const ModelImage& image, const ModelCommand& command,
                               const std::filesystem::path& output_path,
                               const CommandMonitor& monitor) {
  const Result<std::filesystem::path> scratch_directory = create_scratch_directory();
  RETURN_IF_ERROR(scratch_directory);
  Result<void> outcome = host::run_host(image, command, *scratch_directory, output_path, monitor);
  remove_scratch_directory(*scratch_directory);
  return outcome;
}

}  // namespace parareal
