// Verified access to one blob file. The daemon and its workers both use it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "common/checksum.h"
#include "common/digest.h"
#include "common/file.h"

namespace parareal {

// Small enough to stay in the L2 cache between the passes over it.
inline constexpr size_t kBlobChunkSizeBytes = size_t{256} << 10;

struct BlobFile {
  std::filesystem::path path;
  Digest digest;
  int64_t size_bytes = 0;
  Checksum checksum = kUnknownChecksum;
};

// Checks a stream against a blob's checksum or, if that is unknown, against its digest.
class BlobVerifier {
 public:
  explicit BlobVerifier(BlobFile blob);
  void append(std::span<const std::byte> bytes);
  // Returns the checksum, or kDataLoss.
  Result<Checksum> finish();

 private:
  BlobFile blob_;
  ChecksumBuilder checksum_builder_;
  std::optional<DigestBuilder> digest_builder_;
};

// Absent unless `path` is named by a digest and may be a regular file. If its inode is unreadable,
// size_bytes is 0, and opening it fails with kIo.
std::optional<BlobFile> describe_blob_file(const std::filesystem::path& path);

// Opens the file for reading. Fails with kDataLoss if it has the wrong size.
Result<FileDescriptor> open_blob_file(const BlobFile& blob);

// Reads the whole file and returns its checksum if it is intact.
Result<Checksum> verify_blob_file(const BlobFile& blob);

// Passes the whole file to `consume_chunk`, in order. The chunks count only if this succeeds.
using ChunkConsumer = std::function<Result<void>(std::span<const std::byte> chunk)>;
Result<Checksum> read_blob_file(const BlobFile& blob, const ChunkConsumer& consume_chunk);

// Creates a sparse file and reads it, which allocates its page cache.
Result<void> create_cached_file(const std::filesystem::path& path, int64_t size_bytes);

// Creates or overwrites a file with content whose digest the caller knows, and returns its
// checksum.
Result<Checksum> write_blob_file(const std::filesystem::path& path,
                                 std::span<const std::byte> content);

// Reads a file's leading bytes in chunks. Reading the last chunk succeeds only if the whole file,
// as it was read, is intact, so a consumer that gets all the bytes has the right ones.
class BlobReader {
 public:
  BlobReader(const BlobFile& blob, FileDescriptor file, size_t prefix_size_bytes);
  // Fills `chunk`, which must not extend past the prefix.
  Result<void> read_chunk(std::span<std::byte> chunk);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  BlobVerifier verifier_;
  size_t unread_prefix_size_bytes_;
  size_t suffix_size_bytes_;
};

struct BlobMapping {
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;
};

// Maps the file read-only, without verifying its content. For workers only: a read error or a
// truncation raises SIGBUS. A large blob's mapping is registered for visit_value_ranges.
Result<BlobMapping> map_blob_file(const BlobFile& blob);

// Creates or overwrites a file whose digest and size are not known in advance.
class BlobFileBuilder {
 public:
  static Result<std::unique_ptr<BlobFileBuilder>> create(std::filesystem::path path);
  BlobFileBuilder(std::filesystem::path path, FileDescriptor file);
  // Removes the file unless `finish` succeeded.
  ~BlobFileBuilder();

  Result<void> append(std::span<const std::byte> bytes);
  // On success the caller owns the file. Does not fsync.
  Result<BlobFile> finish();

 private:
  const std::filesystem::path path_;
  FileDescriptor file_;
  DigestBuilder digest_builder_;
  ChecksumBuilder checksum_builder_;
  int64_t size_bytes_ = 0;
  bool is_finished_ = false;
};

// Creates or overwrites a file, and checks the digest of its content on the way.
class BlobWriter {
 public:
  // `blob` holds the expected digest and size. `handle_write_failure` is called at each I/O error.
  static Result<std::unique_ptr<BlobWriter>> create(
      BlobFile blob, std::function<void()> handle_write_failure = [] {});
  BlobWriter(BlobFile blob, FileDescriptor file, std::function<void()> handle_write_failure);
  // Removes the file unless `finish` succeeded.
  ~BlobWriter();

  Result<void> append(std::span<const std::byte> bytes);
  // Fails with kDataLoss if the content has another digest. On success the caller owns the file.
  Result<BlobFile> finish();

 private:
  BlobFile blob_;
  FileDescriptor file_;
  BlobVerifier verifier_;
  std::function<void()> handle_write_failure_;
  int64_t written_size_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace parareal
