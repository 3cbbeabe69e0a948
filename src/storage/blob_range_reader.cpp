#include "storage/blob_range_reader.h"

#include <unistd.h>

#include <algorithm>

namespace parareal {
namespace {

Checksum compute_checksum(std::span<const std::byte> bytes) {
  ChecksumBuilder builder;
  builder.append(bytes);
  return builder.finish();
}

}  // namespace

Result<std::unique_ptr<BlobRangeReader>> BlobRangeReader::open(BlobStore& store,
                                                               const BlobHandle& blob) {
  std::vector<Checksum> chunk_checksums;
  RETURN_IF_ERROR(store.verify(blob, [&](std::span<const std::byte> chunk) {
    chunk_checksums.push_back(compute_checksum(chunk));
  }));
  BlobFile blob_file = store.get_file(blob);
  Result<FileDescriptor> file = open_blob_file(blob_file);
  RETURN_IF_ERROR(file);
  return std::make_unique<BlobRangeReader>(std::move(blob_file), *std::move(file),
                                           std::move(chunk_checksums));
}

BlobRangeReader::BlobRangeReader(BlobFile blob, FileDescriptor file,
                                 std::vector<Checksum> chunk_checksums)
    : blob_(std::move(blob)),
      file_(std::move(file)),
      chunk_checksums_(std::move(chunk_checksums)) {}

Result<void> BlobRangeReader::read_range(int64_t offset_bytes, std::span<std::byte> bytes) {
  CHECK(offset_bytes + std::ssize(bytes) <= blob_.size_bytes,
        "{} bytes at offset_bytes={} exceed size_bytes={}", bytes.size(), offset_bytes,
        blob_.size_bytes);
  while (!bytes.empty()) {
    const size_t chunk_index = offset_bytes / kBlobChunkSizeBytes;
    const size_t skipped_size_bytes = offset_bytes % kBlobChunkSizeBytes;
    const size_t chunk_size_bytes =
        std::min(kBlobChunkSizeBytes, blob_.size_bytes - chunk_index * kBlobChunkSizeBytes);
    const std::span part =
        bytes.first(std::min(bytes.size(), chunk_size_bytes - skipped_size_bytes));
    if (part.size() == chunk_size_bytes) {
      RETURN_IF_ERROR(read_chunk(chunk_index, part));
    } else {
      if (cached_chunk_index_ != chunk_index) {
        cached_chunk_index_.reset();
        cached_chunk_.resize(chunk_size_bytes);
        RETURN_IF_ERROR(read_chunk(chunk_index, cached_chunk_));
        cached_chunk_index_ = chunk_index;
      }
      std::copy_n(cached_chunk_.data() + skipped_size_bytes, part.size(), part.data());
    }
    offset_bytes += std::ssize(part);
    bytes = bytes.subspan(part.size());
  }
  return {};
}

Result<void> BlobRangeReader::read_chunk(size_t chunk_index, std::span<std::byte> chunk) const {
  if (lseek(file_.get(), static_cast<off_t>(chunk_index * kBlobChunkSizeBytes), SEEK_SET) < 0 ||
      !read_exactly(file_.get(), chunk)) {
    return make_errno_error("read", blob_.path);
  }
  if (compute_checksum(chunk) == chunk_checksums_[chunk_index]) return {};
  return make_error(ErrorCode::kDataLoss,
                    "chunk_index={} of blob {} has changed since its verification", chunk_index,
                    format_hex(blob_.digest));
}

}  // namespace parareal
