#include "storage/write_probe.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <utility>
#include <vector>

#include "storage/blob_file.h"

namespace parareal {
namespace {

// RLIMIT_FSIZE is permanent but admits smaller blobs, so it counts only after a recent failure.
constexpr std::chrono::seconds kSizeLimitLifetime{60};
constexpr std::chrono::seconds kQuotaLifetime{10};

// Makes each system call that stores a blob. Returns errno, or 0 on success.
int write_zeros(const std::filesystem::path& path, int64_t size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (file.get() < 0) return errno;
  const std::string renamed_path = path.string() + "-renamed";
  const int rename_error_number = std::rename(path.c_str(), renamed_path.c_str()) == 0 ? 0 : errno;
  unlink(rename_error_number == 0 ? renamed_path.c_str() : path.c_str());
  if (rename_error_number != 0) return rename_error_number;
  const std::vector<std::byte> chunk(kBlobChunkSizeBytes);
  for (; size_bytes > 0; size_bytes -= std::ssize(chunk)) {
    const size_t byte_count = std::min<size_t>(size_bytes, chunk.size());
    if (!write_exactly(file.get(), std::span(chunk).first(byte_count))) return errno;
  }
  if (fsync(file.get()) != 0) return errno;
  const std::filesystem::path directory_path = path.parent_path();
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory.get() >= 0 && fsync(directory.get()) == 0 ? 0 : errno;
}

// Returns errno, or 0 on success. Unlike write_zeros, it leaves an idle directory unchanged.
int create_unnamed_file(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  return file.get() < 0 ? errno : 0;
}

// For write_zeros. Every error is the directory's, except a limit of the process or the kernel.
bool is_storage_write_error(int error_number) {
  constexpr int kOtherErrorNumbers[] = {EFBIG, EMFILE, ENFILE, ENOMEM, EINTR};
  return error_number != 0 && std::ranges::count(kOtherErrorNumbers, error_number) == 0;
}

// For create_unnamed_file. File systems without O_TMPFILE reject it with various other errors.
bool is_storage_creation_error(int error_number) {
  constexpr int kErrorNumbers[] = {ENOSPC, EDQUOT, EACCES, EPERM, EROFS, EIO, ESTALE, EUCLEAN};
  return std::ranges::count(kErrorNumbers, error_number) > 0;
}

bool is_space_error(int error_number) { return error_number == ENOSPC || error_number == EDQUOT; }

// Returns the largest of half, a quarter and so on of `size_bytes` that can be written, or 0 if
// that is less than a chunk. A network file system may report its quota only at the fsync.
int64_t find_writable_fraction(const std::filesystem::path& path, int64_t size_bytes) {
  while (std::cmp_greater_equal(size_bytes /= 2, kBlobChunkSizeBytes)) {
    const int error_number = write_zeros(path, size_bytes);
    if (!is_space_error(error_number)) return error_number == 0 ? size_bytes : 0;
  }
  return 0;
}

int64_t get_max_file_size_bytes() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_FSIZE, &limit);
  return static_cast<int64_t>(std::min<rlim_t>(limit.rlim_cur, INT64_MAX));
}

}  // namespace

void WriteProbe::record_failure(int64_t size_bytes) {
  raise_failed_size(size_bytes);
  has_new_failure_ = true;
}

void WriteProbe::raise_failed_size(int64_t size_bytes) {
  int64_t previous_size_bytes = failed_size_bytes_;
  while (previous_size_bytes < size_bytes &&
         !failed_size_bytes_.compare_exchange_weak(previous_size_bytes, size_bytes)) {
  }
}

int64_t WriteProbe::measure_writable_bytes(const std::filesystem::path& path, int64_t free_bytes) {
  // Each attempt at the failed size fills the quota, in which the other blobs are being written.
  if (Clock::now() < quota_expiry_time_ && !has_new_failure_) return quota_bytes_;
  has_new_failure_ = false;
  quota_expiry_time_ = {};
  const int64_t size_bytes = std::min(failed_size_bytes_.exchange(0), free_bytes);
  const int error_number =
      size_bytes > 0 ? write_zeros(path, size_bytes) : create_unnamed_file(path.parent_path());
  if (size_bytes > 0 ? is_storage_write_error(error_number)
                     : is_storage_creation_error(error_number)) {
    raise_failed_size(size_bytes);
    if (!is_space_error(error_number)) return 0;
    quota_bytes_ = find_writable_fraction(path, size_bytes);
    if (quota_bytes_ > 0) quota_expiry_time_ = Clock::now() + kQuotaLifetime;
    return quota_bytes_;
  }
  if (error_number == EFBIG) size_limit_expiry_time_ = Clock::now() + kSizeLimitLifetime;
  return Clock::now() < size_limit_expiry_time_ ? get_max_file_size_bytes() : INT64_MAX;
}

}  // namespace parareal
