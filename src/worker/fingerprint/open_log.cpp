#include "worker/fingerprint/open_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "common/check.h"
#include "worker/fingerprint/open_tracer.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// A child's output ends shortly before its exit, so a constructor may return in between.
constexpr std::chrono::milliseconds kChildExitTimeout{250};

// Unlike kill(process_id, 0), counts a zombie as exited.
bool has_exited(pid_t process_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), status);
  const size_t name_end = status.rfind(')');
  return (name_end != std::string::npos && status.substr(name_end, 3) == ") Z") ||
         kill(process_id, 0) != 0;
}

// Returns false if the process still runs at `deadline`.
bool wait_for_exit(pid_t process_id, Clock::time_point deadline) {
  while (!has_exited(process_id)) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

void add_access(const fs::path& path, int flags, pid_t child_process_id,
                const std::string& write_stamp, Clock::time_point exit_deadline,
                FileAccesses& accesses) {
  if (path.parent_path().filename() == "__pycache__") {
    // The bytecode stands for its source, which Python then does not open.
    const std::string name = path.filename();
    const std::string source_name = name.substr(0, name.find('.')) + ".py";
    if (path.extension() != ".pyc") return;
    FileAccess& access = accesses[path.parent_path().parent_path() / source_name];
    access.is_read = true;
    access.is_opened_by_interpreter |= child_process_id == 0;
    return;
  }
  const bool is_created = write_stamp.empty() || (flags & O_TRUNC) != 0;
  const bool is_write = is_created || (flags & (O_WRONLY | O_APPEND)) != 0;
  const bool is_running_child = child_process_id > 0 && kill(child_process_id, 0) == 0;
  // Fortran opens logs as well as inputs for update, and a running child may write them later.
  // An unreaped child's input stays optional, so equal constructors match whenever it exits.
  if (!is_write && (flags & O_RDWR) != 0 && is_running_child &&
      !wait_for_exit(child_process_id, exit_deadline)) {
    return;
  }
  FileAccess& access = accesses.try_emplace(path, write_stamp).first->second;
  access.is_opened_by_interpreter |= child_process_id == 0;
  access.is_opened_by_running_child |= is_running_child;
  access.has_lost_content |=
      is_write && access.is_read && !access.is_writable && !access.is_created && !access.is_written;
  access.is_created |= is_created;
  if (flags == PARAREAL_RENAME_FLAGS) return;
  (is_write ? access.is_written : access.is_read) = true;
  access.is_writable |= (flags & O_RDWR) != 0;
}

// The read calls of this thread before this function's own one, plus the page faults of the ended
// child processes. Empty if the kernel does not count the former.
std::optional<int64_t> count_file_uses() {
  constexpr std::string_view kLabel = "syscr: ";
  const Result<FileDescriptor> file = open_file("/proc/thread-self/io", O_RDONLY);
  std::string text(256, '\0');
  if (!file || read(file->get(), text.data(), text.size()) <= 0) return std::nullopt;
  const size_t offset = text.find(kLabel);
  if (offset == std::string::npos) return std::nullopt;
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return std::stoll(text.substr(offset + kLabel.size())) + usage.ru_minflt;
}

}  // namespace

FileUseDetector::FileUseDetector() : use_count_(count_file_uses()) {}

bool FileUseDetector::may_have_used_files() const {
  return !use_count_ || count_file_uses() != *use_count_ + 1;
}

OpenLog::OpenLog() : file_(memfd_create("open_log", MFD_CLOEXEC)) {}

void OpenLog::start_tracing(bool is_solver) const {
  fchmod(file_.get(), is_solver ? PARAREAL_LOG_MODE_SOLVER : PARAREAL_LOG_MODE_CONSTRUCTOR);
}

FileAccesses OpenLog::stop_tracing() const {
  fchmod(file_.get(), S_IRUSR | S_IWUSR);
  std::string text(lseek(file_.get(), 0, SEEK_END), '\0');
  if (text.empty()) return {};
  CHECK(pread(file_.get(), text.data(), text.size(), 0) == std::ssize(text) &&
            ftruncate(file_.get(), 0) == 0,
        "cannot consume the log of opened files: errno={}", errno);
  std::istringstream stream(std::move(text));
  const auto read_field = [&](std::string& field) { return !!std::getline(stream, field, '\0'); };
  FileAccesses accesses;
  const Clock::time_point exit_deadline = Clock::now() + kChildExitTimeout;
  for (std::array<std::string, 4> fields; std::ranges::all_of(fields, read_field);) {
    const auto& [numbers, write_stamp, base_directory, path] = fields;
    int flags = 0;
    pid_t child_process_id = 0;
    std::istringstream(numbers) >> flags >> child_process_id;
    fs::path full_path;
    for (const fs::path& part : fs::path(base_directory) / path) {
      if (part != ".") full_path /= part;
    }
    add_access(full_path, flags, child_process_id, write_stamp, exit_deadline, accesses);
  }
  return accesses;
}

std::set<fs::path> list_mapped_libraries(const std::string& memory_map) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::set<fs::path> paths;
  std::istringstream stream(memory_map);
  for (std::string line; std::getline(stream, line);) {
    const size_t path_offset = line.find('/');
    if (path_offset == std::string::npos || line.find(" r-xp ") > path_offset) continue;
    if (line.ends_with(kDeletedSuffix)) line.resize(line.size() - kDeletedSuffix.size());
    paths.insert(line.substr(path_offset));
  }
  return paths;
}

}  // namespace parareal
