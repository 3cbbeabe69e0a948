#include "command/inspection_process.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <link.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <cstdlib>
#include <set>

#include "host/channel.h"
#include "host/child_process.h"
#include "host/embedded_files.h"
#include "netcdf_library/lazy_library.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// The later ones, such as host::kExecutableDescriptor, are the host executable.
constexpr int kProgramDescriptor = 3;
constexpr int kRequestDescriptor = 4;
constexpr int kResponseDescriptor = 5;

constexpr size_t kMaxResponseSizeBytes = size_t{64} << 20;
constexpr size_t kMaxOutputSizeBytes = 1000;
constexpr int kPollPeriodMs = 100;
// Both limits grow with the files, whose chunks may be compressed.
constexpr uint64_t kBaseMemorySizeBytes = uint64_t{2} << 30;
constexpr uint64_t kMemoryBytesPerFileByte = 16;
constexpr double kBaseTimeoutS = 300;
constexpr double kTimeoutSPerFileByte = 1e-6;
constexpr double kTimeoutSPerFile = 0.1;

std::vector<uint64_t> list_file_sizes(const pb::InspectionRequest& request) {
  std::vector<uint64_t> sizes_bytes;
  for (const auto* files : {&request.first_files(), &request.second_files()}) {
    for (const pb::InspectedFile& file : *files) {
      std::error_code error;
      const uint64_t size_bytes = fs::file_size(file.path(), error);
      sizes_bytes.push_back(error ? 0 : size_bytes);
    }
  }
  return sizes_bytes;
}

// Those of the libraries that this process has loaded, and of HDF5's filters.
std::set<std::string> list_library_directories(const std::string& plugin_path) {
  std::set<std::string> directories;
  const auto add_library = [](dl_phdr_info* library, size_t, void* result) {
    std::error_code error;
    const fs::path path = library->dlpi_name;
    const fs::path canonical_path = fs::canonical(path, error);
    if (path.is_absolute() && !error) {
      static_cast<std::set<std::string>*>(result)->insert(
          {path.parent_path(), canonical_path.parent_path()});
    }
    return 0;
  };
  dl_iterate_phdr(add_library, &directories);
  std::vector<std::string> plugin_directories;
  boost::split(plugin_directories, plugin_path, [](char character) { return character == ':'; });
  for (const std::string& directory : plugin_directories) {
    if (directory.starts_with('/')) directories.insert(directory);
  }
  return directories;
}

// Unless `program_path` is empty, the process runs that file instead of kProgramDescriptor.
host::HostCommand make_command(pb::Isolation isolation, const pb::InspectionRequest& request,
                               const std::string& program_path) {
  const char* plugin_path = std::getenv("HDF5_PLUGIN_PATH");
  const std::set<std::string> directories =
      list_library_directories(plugin_path == nullptr ? "" : plugin_path);
  host::HostCommand command{
      {program_path.empty() ? fmt::format("/proc/self/fd/{}", kProgramDescriptor) : program_path,
       std::string(kInspectionFlag)},
      {fmt::format("LD_LIBRARY_PATH={}", fmt::join(directories, ":")),
       "HDF5_USE_FILE_LOCKING=FALSE", "NCRCENV_IGNORE=1"}};
  if (plugin_path != nullptr)
    command.environment.push_back(fmt::format("HDF5_PLUGIN_PATH={}", plugin_path));
  if (isolation == pb::ISOLATION_NONE) return command;
  std::vector<std::string> mounts;
  for (const std::string& directory : directories)
    mounts.insert(mounts.end(), {"--ro-bind-try", directory, directory});
  if (!program_path.empty()) mounts.insert(mounts.end(), {"--ro-bind", program_path, program_path});
  const bool is_writable = request.operation() == pb::InspectionRequest::OPERATION_PREPARE;
  mounts.insert(mounts.end(),
                {is_writable ? "--bind" : "--ro-bind", request.directory(), request.directory()});
  return host::isolate_command(command, mounts);
}

// Returns the path of this program if RLIMIT_FSIZE forbids a copy of it, or else an empty string.
// The copy is preferred, since an upgrade may replace the installed file.
Result<std::string> find_uncopyable_executable() {
  rlimit limit{};
  std::error_code error;
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 ||
      fs::file_size("/proc/self/exe", error) < limit.rlim_cur || error) {
    return std::string();
  }
  const fs::path path = fs::canonical("/proc/self/exe", error);
  if (!error) return path.string();
  return make_error(ErrorCode::kIo,
                    "this program has been removed, and RLIMIT_FSIZE={} forbids a copy of it",
                    limit.rlim_cur);
}

// Through a descriptor of the installed file, the sandbox could change that file.
Result<FileDescriptor> copy_own_executable() {
  const Result<FileDescriptor> source = open_file("/proc/self/exe", O_RDONLY);
  RETURN_IF_ERROR(source);
  Result<FileDescriptor> copy = host::create_memory_file("parareal-reader");
  RETURN_IF_ERROR(copy);
  ssize_t size_bytes = 0;
  do {
    size_bytes = TEMP_FAILURE_RETRY(sendfile(copy->get(), source->get(), nullptr, 1 << 30));
  } while (size_bytes > 0);
  if (size_bytes < 0) return make_errno_error("copy", "/proc/self/exe");
  return copy;
}

// Returns the start of the output once the process has ended. Counts polls, since the scheduler may
// suspend both processes.
Result<std::string> wait_for_output(const host::ChildProcess& child, double timeout_s,
                                    const InterruptCheck& check_interrupt) {
  std::string output;
  std::array<char, host::kOutputChunkSizeBytes> buffer;
  for (int64_t poll_count = 0; 1e-3 * kPollPeriodMs * static_cast<double>(poll_count) < timeout_s;
       ++poll_count) {
    RETURN_IF_ERROR(check_interrupt());
    pollfd request{child.output_pipe.get(), POLLIN, 0};
    if (poll(&request, 1, kPollPeriodMs) <= 0) continue;
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(read(request.fd, buffer.data(), buffer.size()));
    if (size_bytes <= 0) return output;
    output.append(buffer.data(), std::min<size_t>(size_bytes, kMaxOutputSizeBytes - output.size()));
  }
  return make_error(ErrorCode::kModelFailure,
                    "reading the NetCDF and HDF5 files has exceeded its limit of {:.0f} s",
                    timeout_s);
}

}  // namespace

Result<pb::InspectionResponse> run_inspection_process(pb::Isolation isolation,
                                                      const InterruptCheck& check_interrupt,
                                                      const pb::InspectionRequest& request) {
  RETURN_IF_ERROR(load_netcdf_library());
  const std::string request_bytes = request.SerializeAsString();
  const Result<std::string> program_path = find_uncopyable_executable();
  RETURN_IF_ERROR(program_path);
  const std::array files = {
      program_path->empty() ? copy_own_executable() : host::create_memory_file("unused"),
      host::create_memory_file("request", std::as_bytes(std::span(request_bytes))),
      host::create_memory_file("response"),
      host::create_memory_file("parareal-host", host::get_host_executable())};
  for (const Result<FileDescriptor>& file : files) RETURN_IF_ERROR(file);
  std::array<int, host::kHostDescriptorCount - kProgramDescriptor> descriptors{};
  for (size_t index = 0; index < descriptors.size(); ++index)
    descriptors[index] = files[std::min(index, files.size() - 1)]->get();
  const Result<host::ChildProcess> child =
      host::start_child_process(make_command(isolation, request, *program_path), "/", descriptors);
  RETURN_IF_ERROR(child);
  double timeout_s = kBaseTimeoutS;
  for (const uint64_t size_bytes : list_file_sizes(request))
    timeout_s += kTimeoutSPerFile + kTimeoutSPerFileByte * static_cast<double>(size_bytes);
  const Result<std::string> output = wait_for_output(*child, timeout_s, check_interrupt);
  if (!output) kill(-child->process_id, SIGKILL);
  const int wait_status = host::wait_for_exit(*child);
  RETURN_IF_ERROR(output);

  pb::InspectionResponse response;
  const int descriptor = files[2]->get();
  if (wait_status == 0 &&
      static_cast<size_t>(lseek(descriptor, 0, SEEK_END)) <= kMaxResponseSizeBytes &&
      lseek(descriptor, 0, SEEK_SET) == 0 && response.ParseFromFileDescriptor(descriptor)) {
    return response;
  }
  return make_error(ErrorCode::kModelFailure,
                    "the process that reads the NetCDF and HDF5 files {}; expected valid files, "
                    "whose chunks fit into its memory. {}",
                    host::describe_exit(wait_status, isolation == pb::ISOLATION_NAMESPACE),
                    *output);
}

int serve_inspection_request() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "parareal-reader");
  pb::InspectionRequest request;
  if (!request.ParseFromFileDescriptor(kRequestDescriptor)) return EXIT_FAILURE;
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  uint64_t max_size_bytes = 0;
  for (const uint64_t size_bytes : list_file_sizes(request))
    max_size_bytes = std::max(max_size_bytes, size_bytes);
  // A sanitizer has reserved terabytes already.
  if (dlsym(RTLD_DEFAULT, "__sanitizer_print_stack_trace") == nullptr) {
    limit.rlim_cur = limit.rlim_max = std::min<rlim_t>(
        limit.rlim_cur, kBaseMemorySizeBytes + kMemoryBytesPerFileByte * max_size_bytes);
  }
  const rlimit no_core_file{0, 0};
  if (setrlimit(RLIMIT_DATA, &limit) != 0 || setrlimit(RLIMIT_CORE, &no_core_file) != 0)
    return EXIT_FAILURE;
  std::signal(SIGXFSZ, SIG_IGN);
  return restart::serve_inspection(request).SerializeToFileDescriptor(kResponseDescriptor)
             ? EXIT_SUCCESS
             : EXIT_FAILURE;
}

}  // namespace parareal
