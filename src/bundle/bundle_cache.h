// Unpacked bundles. Any number of threads and processes of one user may share a cache directory.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "bundle/bundle.h"
#include "bundle/tree_verifier.h"

namespace parareal {

class CachedLayer;

inline constexpr int64_t kDefaultBundleCacheSizeBytes = int64_t{16} << 30;

// Its layers are not evicted while any copy of it exists.
class UnpackedBundle {
 public:
  const Bundle& get_bundle() const;
  const std::filesystem::path& get_environment_directory() const;
  const std::filesystem::path& get_model_directory() const;
  // Checks what a model without isolation uses: the unpacked model layer, and this machine's own
  // files at the paths of the environment layer. After one success, it fails from the moment that
  // any of them is written. Thread-safe.
  Result<void> verify_unisolated_files(TreeCheck check = TreeCheck::kContent) const;
  // Likewise for a model in a sandbox, which uses both unpacked layers.
  Result<void> verify_unpacked_files(TreeCheck check = TreeCheck::kContent) const;

 private:
  friend class BundleCache;
  struct State;
  UnpackedBundle(Bundle bundle, CachedLayer model_layer, CachedLayer environment_layer);

  std::shared_ptr<State> state_;
};

class BundleCache {
 public:
  explicit BundleCache(const std::filesystem::path& directory,
                       int64_t max_size_bytes = kDefaultBundleCacheSizeBytes);

  // Blocks until both layers match their manifests. Reads the packs of a layer only if it is absent
  // or damaged. Hashes a layer on this object's first use of it, after any write to it, after
  // another process has found it damaged, and after compute_next_hash_time_s.
  Result<UnpackedBundle> unpack(const Digest& manifest_digest, const BundleBlobReader& read_blob);
  // Opens a bundle without verifying its files, so another process must have just unpacked it.
  // Fails with kNotFound if it is absent.
  Result<UnpackedBundle> open(const Digest& manifest_digest) const;
  // Evicts unused layers until the cache has at most a quarter of the size of the file system's
  // free space beyond `reserved_bytes`. Returns false if the layers in use exceed that. Blocks.
  bool release_disk_space(int64_t reserved_bytes) const;

 private:
  Result<CachedLayer> acquire_layer(const Digest& manifest_digest, const Manifest& manifest,
                                    const BundleBlobReader& read_blob);
  Result<void> create_layer(const CachedLayer& layer, const Manifest& manifest,
                            const BundleBlobReader& read_blob);
  Result<void> verify_layer(const CachedLayer& layer, const Manifest& manifest);
  Result<void> hash_layer(const CachedLayer& layer, const Manifest& manifest,
                          const Digest& signature);

  const std::filesystem::path layers_directory_;
  const int64_t max_size_bytes_;
  std::mutex mutex_;
  struct Verification {
    Digest signature;
    double next_hash_time_s = 0;
  };
  std::map<std::filesystem::path, Verification> verifications_;
};

// Creates and returns $PARAREAL_CACHE_DIRECTORY, $XDG_CACHE_HOME/parareal or ~/.cache/parareal. A
// user without a writable home directory gets /tmp/parareal-cache-UID.
Result<std::filesystem::path> get_user_cache_directory();

}  // namespace parareal
