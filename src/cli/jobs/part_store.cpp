#include "cli/jobs/part_store.h"

#include <fcntl.h>
#include <unistd.h>

namespace parareal::cli {

Result<void> PartStore::write_part(const Digest&, std::span<const std::byte>) { return {}; }

Result<std::string> PartStore::read_part(const Digest& digest) {
  return make_error(ErrorCode::kNotFound, "this command has not kept the part sha256={}",
                    format_hex(digest));
}

Result<void> PartSpool::write_part(const Digest& digest, std::span<const std::byte> bytes) {
  const std::lock_guard lock(mutex_);
  if (extents_.contains(digest)) return {};
  if (file_.get() < 0) {
    path_ = add_temporary_suffix(std::filesystem::temp_directory_path() / "parareal-inputs");
    Result<FileDescriptor> file = open_file(path_, O_RDWR | O_CREAT | O_EXCL, 0600);
    RETURN_IF_ERROR(file);
    file_ = *std::move(file);
    unlink(path_.c_str());
  }
  const off_t offset_bytes = lseek(file_.get(), 0, SEEK_END);
  if (offset_bytes < 0 || !write_exactly(file_.get(), bytes)) {
    const Error error = make_errno_error("write", path_);
    return make_error(error.code,
                      "{}; the converted inputs need space there: set TMPDIR to a larger "
                      "directory, or use `parareal input import`",
                      error.message);
  }
  extents_[digest] = {offset_bytes, bytes.size()};
  return {};
}

Result<std::string> PartSpool::read_part(const Digest& digest) {
  std::unique_lock lock(mutex_);
  const Extent extent = extents_.at(digest);
  std::string bytes(extent.size_bytes, '\0');
  if (lseek(file_.get(), extent.offset_bytes, SEEK_SET) < 0 ||
      !read_exactly(file_.get(), std::as_writable_bytes(std::span(bytes)))) {
    return make_errno_error("read", path_);
  }
  lock.unlock();
  if (compute_digest(bytes) == digest) return bytes;
  return make_error(ErrorCode::kDataLoss, "the temporary file {} is corrupt", path_.string());
}

}  // namespace parareal::cli
