// Makes the system calls of storage_test fail as those of a broken or full disk do.
#pragma once

#include <cerrno>
#include <filesystem>
#include <functional>

namespace parareal {

struct DiskFaults {
  // Each is called before its system call, on any thread. Returning true fails the call.
  std::function<bool(int descriptor)> should_fail_sync = nullptr;
  std::function<bool(int descriptor)> should_fail_write = nullptr;
  int sync_error_number = EIO;
  int write_error_number = ENOSPC;
  std::function<bool(int descriptor)> should_fail_read = nullptr;  // Only pread64.
  int read_error_number = EIO;
};

// The faults apply while this object exists.
class ScopedDiskFaults {
 public:
  explicit ScopedDiskFaults(DiskFaults faults);
  ScopedDiskFaults(const ScopedDiskFaults&) = delete;
  ~ScopedDiskFaults();
};

bool is_regular_file(int descriptor);
std::filesystem::path get_descriptor_path(int descriptor);

}  // namespace parareal
