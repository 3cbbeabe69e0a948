// Reads any range of a stored blob, and returns only verified bytes.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/blob_store.h"

namespace parareal {

// The file stays readable after its blob is removed. Not a mapping: a read error or a truncation
// would raise SIGBUS. Not thread-safe.
class BlobRangeReader {
 public:
  // Verifies the whole blob through the store, and records the checksum of each chunk. Blocks.
  static Result<std::unique_ptr<BlobRangeReader>> open(BlobStore& store, const BlobHandle& blob);
  BlobRangeReader(BlobFile blob, FileDescriptor file, std::vector<Checksum> chunk_checksums);

  // Fills `bytes`, which must not extend past the blob. Fails with kDataLoss if the file has
  // changed since `open`. Blocks.
  Result<void> read_range(int64_t offset_bytes, std::span<std::byte> bytes);

 private:
  Result<void> read_chunk(size_t chunk_index, std::span<std::byte> chunk) const;

  const BlobFile blob_;
  const FileDescriptor file_;
  const std::vector<Checksum> chunk_checksums_;
  // The last chunk of which a range had only a part.
  std::vector<std::byte> cached_chunk_;
  std::optional<size_t> cached_chunk_index_;
};

}  // namespace parareal
