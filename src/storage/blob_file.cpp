#include "storage/blob_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/large_blob.h"
#include "common/limits.h"
#include "common/resident_pages.h"

namespace parareal {
namespace {

Result<void> check_size(const BlobFile& blob, int64_t size_bytes) {
  if (size_bytes == blob.size_bytes) return {};
  return make_error(ErrorCode::kDataLoss, "blob {} has size_bytes={}; expected {}",
                    format_hex(blob.digest), size_bytes, blob.size_bytes);
}

// Network file systems report failed writes on close.
Result<void> close_written_file(FileDescriptor& file, const std::filesystem::path& path) {
  if (close(file.release()) != 0) return make_errno_error("close", path);
  return {};
}

// Unlike O_TRUNC, keeps the page cache of an existing file.
Result<FileDescriptor> open_with_size(const std::filesystem::path& path, int64_t size_bytes) {
  auto file = open_file(path, O_RDWR | O_CREAT);
  RETURN_IF_ERROR(file);
  if (ftruncate(file->get(), size_bytes) == 0) return file;
  const Error error = make_errno_error("resize", path);
  unlink(path.c_str());
  return error;
}

// Concurrent transfers could otherwise each fill most of the free space, and all fail.
Result<FileDescriptor> open_with_reserved_space(const std::filesystem::path& path,
                                                int64_t size_bytes) {
  auto file = open_with_size(path, size_bytes);
  if (!file || !is_large_blob(size_bytes) || fallocate(file->get(), 0, 0, size_bytes) == 0 ||
      errno != ENOSPC) {
    return file;
  }
  const Error error = make_errno_error("allocate", path);
  unlink(path.c_str());
  return error;
}

Result<void> read_chunks(const FileDescriptor& file, const std::filesystem::path& path,
                         size_t remaining_size_bytes, const auto& consume_chunk) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(
      std::min(remaining_size_bytes, kBlobChunkSizeBytes));
  while (remaining_size_bytes > 0) {
    const std::span chunk(buffer.get(), std::min(remaining_size_bytes, kBlobChunkSizeBytes));
    if (!read_exactly(file.get(), chunk)) return make_errno_error("read", path);
    RETURN_IF_ERROR(consume_chunk(chunk));
    remaining_size_bytes -= chunk.size();
  }
  return {};
}

Result<Checksum> verify_remainder(const FileDescriptor& file, const std::filesystem::path& path,
                                  size_t remaining_size_bytes, BlobVerifier& verifier) {
  const auto append_chunk = [&](std::span<const std::byte> chunk) {
    verifier.append(chunk);
    return Result<void>();
  };
  RETURN_IF_ERROR(read_chunks(file, path, remaining_size_bytes, append_chunk));
  return verifier.finish();
}

}  // namespace

BlobVerifier::BlobVerifier(BlobFile blob) : blob_(std::move(blob)) {
  if (blob_.checksum == kUnknownChecksum) digest_builder_.emplace();
}

void BlobVerifier::append(std::span<const std::byte> bytes) {
  checksum_builder_.append(bytes);
  if (digest_builder_) digest_builder_->append(bytes);
}

Result<Checksum> BlobVerifier::finish() {
  const Checksum checksum = checksum_builder_.finish();
  if (digest_builder_ ? digest_builder_->finish() == blob_.digest : checksum == blob_.checksum) {
    return checksum;
  }
  return make_error(ErrorCode::kDataLoss, "the content of blob {} does not match its digest",
                    format_hex(blob_.digest));
}

std::optional<BlobFile> describe_blob_file(const std::filesystem::path& path) {
  const std::string name = path.filename();
  const Result<Digest> digest = parse_digest(name);
  if (!digest || format_hex(*digest) != name) return std::nullopt;
  struct stat status{};
  if (stat(path.c_str(), &status) == 0 ? !S_ISREG(status.st_mode) : errno == ENOENT)
    return std::nullopt;
  return BlobFile{path, *digest, status.st_size};
}

Result<FileDescriptor> open_blob_file(const BlobFile& blob) {
  auto file = open_file(blob.path, O_RDONLY);
  RETURN_IF_ERROR(file);
  struct stat status{};
  if (fstat(file->get(), &status) != 0) return make_errno_error("stat", blob.path);
  // describe_blob_file could not read the size, so the file may be intact.
  if (blob.size_bytes == 0 && status.st_size > 0) {
    return make_error(ErrorCode::kIo, "the size of {} was unreadable at the start",
                      blob.path.string());
  }
  RETURN_IF_ERROR(check_size(blob, status.st_size));
  return file;
}

Result<Checksum> verify_blob_file(const BlobFile& blob) {
  return read_blob_file(blob, [](std::span<const std::byte>) { return Result<void>(); });
}

Result<Checksum> read_blob_file(const BlobFile& blob, const ChunkConsumer& consume_chunk) {
  // A read error or a concurrent truncation would raise SIGBUS on a mapping.
  const auto file = open_blob_file(blob);
  RETURN_IF_ERROR(file);
  BlobVerifier verifier(blob);
  RETURN_IF_ERROR(
      read_chunks(*file, blob.path, blob.size_bytes, [&](std::span<const std::byte> chunk) {
        verifier.append(chunk);
        return consume_chunk(chunk);
      }));
  return verifier.finish();
}

BlobReader::BlobReader(const BlobFile& blob, FileDescriptor file, size_t prefix_size_bytes)
    : path_(blob.path),
      file_(std::move(file)),
      verifier_(blob),
      unread_prefix_size_bytes_(prefix_size_bytes),
      suffix_size_bytes_(blob.size_bytes - prefix_size_bytes) {}

Result<void> BlobReader::read_chunk(std::span<std::byte> chunk) {
  if (!read_exactly(file_.get(), chunk)) return make_errno_error("read", path_);
  verifier_.append(chunk);
  unread_prefix_size_bytes_ -= chunk.size();
  if (unread_prefix_size_bytes_ == 0) {
    RETURN_IF_ERROR(verify_remainder(file_, path_, suffix_size_bytes_, verifier_));
  }
  return {};
}

Result<void> create_cached_file(const std::filesystem::path& path, int64_t size_bytes) {
  const auto file = open_with_size(path, size_bytes);
  RETURN_IF_ERROR(file);
  // POSIX_FADV_WILLNEED reads only one readahead window.
  return read_chunks(*file, path, size_bytes,
                     [](std::span<const std::byte>) { return Result<void>(); });
}

Result<Checksum> write_blob_file(const std::filesystem::path& path,
                                 std::span<const std::byte> content) {
  auto file = open_with_size(path, std::ssize(content));
  RETURN_IF_ERROR(file);
  ChecksumBuilder checksum_builder;
  while (!content.empty()) {
    const std::span chunk = content.first(std::min(content.size(), kBlobChunkSizeBytes));
    checksum_builder.append(chunk);
    if (!write_exactly(file->get(), chunk)) return make_errno_error("write", path);
    content = content.subspan(chunk.size());
  }
  RETURN_IF_ERROR(close_written_file(*file, path));
  return checksum_builder.finish();
}

Result<BlobMapping> map_blob_file(const BlobFile& blob) {
  const auto file = open_blob_file(blob);
  RETURN_IF_ERROR(file);
  const size_t size_bytes = blob.size_bytes;
  if (size_bytes == 0) return BlobMapping{};  // mmap refuses a length of 0.
  const bool is_large = is_large_blob(blob.size_bytes);
  void* address = mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED | (is_large ? 0 : MAP_POPULATE),
                       file->get(), 0);
  if (address == MAP_FAILED) return make_errno_error("map", blob.path);
  const std::span bytes(static_cast<const std::byte*>(address), size_bytes);
  const auto registration = is_large ? std::make_shared<SharedMappingRegistration>(bytes) : nullptr;
  return BlobMapping{bytes,
                     {address, [size_bytes, registration = registration](void* start) mutable {
                        registration = nullptr;
                        munmap(start, size_bytes);
                      }}};
}

Result<std::unique_ptr<BlobFileBuilder>> BlobFileBuilder::create(std::filesystem::path path) {
  // `finish` truncates the file, so that an existing one keeps its page cache.
  auto file = open_file(path, O_WRONLY | O_CREAT);
  RETURN_IF_ERROR(file);
  return std::make_unique<BlobFileBuilder>(std::move(path), *std::move(file));
}

BlobFileBuilder::BlobFileBuilder(std::filesystem::path path, FileDescriptor file)
    : path_(std::move(path)), file_(std::move(file)) {}

BlobFileBuilder::~BlobFileBuilder() {
  if (!is_finished_) unlink(path_.c_str());
}

Result<void> BlobFileBuilder::append(std::span<const std::byte> bytes) {
  size_bytes_ += std::ssize(bytes);
  if (size_bytes_ > kMaxStreamedBlobSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a blob has size_bytes>={}; expected at most {} ({} GiB)", size_bytes_,
                      kMaxStreamedBlobSizeBytes, kMaxStreamedBlobSizeBytes >> 30);
  }
  while (!bytes.empty()) {
    const std::span chunk = bytes.first(std::min(bytes.size(), kBlobChunkSizeBytes));
    digest_builder_.append(chunk);
    checksum_builder_.append(chunk);
    if (!write_exactly(file_.get(), chunk)) return make_errno_error("write", path_);
    bytes = bytes.subspan(chunk.size());
  }
  return {};
}

Result<BlobFile> BlobFileBuilder::finish() {
  if (ftruncate(file_.get(), size_bytes_) != 0) return make_errno_error("resize", path_);
  RETURN_IF_ERROR(close_written_file(file_, path_));
  is_finished_ = true;
  return BlobFile{path_, digest_builder_.finish(), size_bytes_, checksum_builder_.finish()};
}

Result<std::unique_ptr<BlobWriter>> BlobWriter::create(BlobFile blob,
                                                       std::function<void()> handle_write_failure) {
  auto file = open_with_reserved_space(blob.path, blob.size_bytes);
  if (!file) handle_write_failure();
  RETURN_IF_ERROR(file);
  return std::make_unique<BlobWriter>(std::move(blob), *std::move(file),
                                      std::move(handle_write_failure));
}

BlobWriter::BlobWriter(BlobFile blob, FileDescriptor file,
                       std::function<void()> handle_write_failure)
    : blob_(std::move(blob)),
      file_(std::move(file)),
      verifier_(blob_),
      handle_write_failure_(std::move(handle_write_failure)) {}

BlobWriter::~BlobWriter() {
  if (!is_finished_) unlink(blob_.path.c_str());
}

Result<void> BlobWriter::append(std::span<const std::byte> bytes) {
  verifier_.append(bytes);
  written_size_bytes_ += std::ssize(bytes);
  if (write_exactly(file_.get(), bytes)) return {};
  const Error error = make_errno_error("write", blob_.path);
  handle_write_failure_();
  return error;
}

Result<BlobFile> BlobWriter::finish() {
  RETURN_IF_ERROR(check_size(blob_, written_size_bytes_));
  const auto checksum = verifier_.finish();
  RETURN_IF_ERROR(checksum);
  const Result<void> outcome = close_written_file(file_, blob_.path);
  if (!outcome) handle_write_failure_();
  RETURN_IF_ERROR(outcome);
  blob_.checksum = *checksum;
  is_finished_ = true;
  return blob_;
}

}  // namespace parareal
