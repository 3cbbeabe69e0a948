#include "storage/testing/disk_faults.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

namespace parareal {
namespace {

std::mutex fault_mutex;
DiskFaults active_faults;

bool inject_fault(std::function<bool(int)> DiskFaults::* member, int descriptor,
                  int DiskFaults::* error_number) {
  const std::lock_guard lock(fault_mutex);
  const auto& should_fail = active_faults.*member;
  if (descriptor <= STDERR_FILENO || !should_fail || !should_fail(descriptor)) return false;
  errno = active_faults.*error_number;
  return true;
}

bool inject_sync_fault(int descriptor) {
  return inject_fault(&DiskFaults::should_fail_sync, descriptor, &DiskFaults::sync_error_number);
}

bool inject_write_fault(int descriptor) {
  return inject_fault(&DiskFaults::should_fail_write, descriptor, &DiskFaults::write_error_number);
}

bool inject_read_fault(int descriptor) {
  return inject_fault(&DiskFaults::should_fail_read, descriptor, &DiskFaults::read_error_number);
}

}  // namespace

ScopedDiskFaults::ScopedDiskFaults(DiskFaults faults) {
  const std::lock_guard lock(fault_mutex);
  active_faults = std::move(faults);
}

ScopedDiskFaults::~ScopedDiskFaults() {
  const std::lock_guard lock(fault_mutex);
  active_faults = {};
}

bool is_regular_file(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

std::filesystem::path get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

}  // namespace parareal

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): named by `ld --wrap`.
extern "C" {
decltype(fsync) __real_fsync;
decltype(fdatasync) __real_fdatasync;
decltype(write) __real_write;
decltype(pwrite64) __real_pwrite64;
decltype(pread64) __real_pread64;

int __wrap_fsync(int descriptor) {
  return parareal::inject_sync_fault(descriptor) ? -1 : __real_fsync(descriptor);
}

int __wrap_fdatasync(int descriptor) {
  return parareal::inject_sync_fault(descriptor) ? -1 : __real_fdatasync(descriptor);
}

ssize_t __wrap_write(int descriptor, const void* data, size_t size) {
  return parareal::inject_write_fault(descriptor) ? -1 : __real_write(descriptor, data, size);
}

ssize_t __wrap_pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  if (parareal::inject_write_fault(descriptor)) return -1;
  return __real_pwrite64(descriptor, data, size, offset);
}

ssize_t __wrap_pread64(int descriptor, void* data, size_t size, off64_t offset) {
  if (parareal::inject_read_fault(descriptor)) return -1;
  return __real_pread64(descriptor, data, size, offset);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
