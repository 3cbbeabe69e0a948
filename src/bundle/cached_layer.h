// One layer's directory in a cache that processes share.
//
//   usage.lock     Each user holds a shared flock. Its modification time is that of the last use.
//   creation.lock  Held exclusively to verify or to unpack the layer.
//   size           The disk space of the layer, in bytes. Written before it is unpacked.
//   files/         The entries.
//   signature      That of files/ at its last verification.
//   checksum       That of the files' bytes, once they have had the digests of the manifest.
//   manifest       Written last.
//
// Invariants:
// - Nothing under files/ is modified or deleted once `manifest` exists and the layer has a user.
// - A directory is renamed before it is deleted, so a crash leaves no partial layer under its name.
// - Nothing is fsynced, so `manifest` proves nothing after a power loss or a failed write-back.
// Only verification does.
#pragma once

#include <filesystem>

#include "common/file.h"

namespace parareal {

// Protects a layer's directory from eviction.
class CachedLayer {
 public:
  // Creates the directory if it is missing.
  static Result<CachedLayer> open(const std::filesystem::path& directory);

  std::filesystem::path get_files_directory() const { return directory_ / "files"; }
  std::filesystem::path get_manifest_path() const { return directory_ / "manifest"; }
  std::filesystem::path get_signature_path() const { return directory_ / "signature"; }
  std::filesystem::path get_checksum_path() const { return directory_ / "checksum"; }
  // Blocks until no other thread or process holds the lock.
  Result<FileDescriptor> lock_creation() const;
  // False once any user has discarded the directory.
  bool is_current() const;
  Result<void> record_size(int64_t size_bytes) const;
  // Frees the directory's name. Eviction deletes it once it has no user.
  Result<void> discard_directory() const;

 private:
  CachedLayer(std::filesystem::path directory, FileDescriptor usage_lock)
      : directory_(std::move(directory)), usage_lock_(std::move(usage_lock)) {}

  std::filesystem::path directory_;
  FileDescriptor usage_lock_;
};

// Deletes the unused layers that are partial or discarded, and the least recently used ones until
// the rest fit. Fails with kResourceExhausted if those in use exceed `max_size_bytes`.
Result<void> evict_layers(const std::filesystem::path& parent_directory, int64_t max_size_bytes);

}  // namespace parareal
