// Observes which files a model uses.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/file.h"

namespace parareal {

struct FileAccess {
  std::string write_stamp{};  // Before the first access. Empty if unknown.
  bool is_read = false;
  bool is_loaded = false;         // As a shared library.
  bool is_writable = false;       // It was opened for update.
  bool is_written = false;        // In place.
  bool is_created = false;        // The model supplied its whole content, possibly by a rename.
  bool has_lost_content = false;  // It was written or replaced after it had been read.
  bool is_opened_by_interpreter = false;  // Not only by its child processes.
  bool is_opened_by_running_child = false;
};

using FileAccesses = std::map<std::filesystem::path, FileAccess>;

// What a model has used during one call. All paths are absolute.
struct UsedFiles {
  FileAccesses accesses;
  // By name: an installed Python module's file, followed by the directories of its package.
  std::map<std::string, std::vector<std::filesystem::path>> packages{};
};

// A memory file to which open_tracer.c appends four null-terminated fields per access: the flags
// with the ID of the child process or 0, the write stamp, the base directory and the path.
class OpenLog {
 public:
  OpenLog();

  // Negative if the file could not be created.
  int get_descriptor() const { return file_.get(); }
  // A solver's log has only the files that it creates.
  void start_tracing(bool is_solver) const;
  FileAccesses stop_tracing() const;

 private:
  FileDescriptor file_;
};

// For code that is not traced: whether this thread has called `read`, or a child process has ended,
// since the construction.
class FileUseDetector {
 public:
  FileUseDetector();
  bool may_have_used_files() const;  // Call it once.

 private:
  std::optional<int64_t> use_count_;
};

// The files with executable mappings in `memory_map`, which has lines of /proc/PID/maps.
std::set<std::filesystem::path> list_mapped_libraries(const std::string& memory_map);

}  // namespace parareal
