// Hashes a layer's files, and groups their chunks into compressed packs.
#pragma once

#include <memory>
#include <span>

#include "bundle/packing/file_cache.h"
#include "bundle/packing/layer_tree.h"

namespace parareal {

struct PackingOptions {
  int64_t mean_pack_size_bytes;  // Before compression.
  std::string separate_path{};   // A file that shares no pack, because it is edited often.
};

struct PackedLayer {
  Manifest manifest;  // Without attributes and a base.
  // By digest, a thread-safe function that reads the pack from the cache or compresses it again.
  std::map<Digest, std::function<Result<std::string>()>> pack_readers;
};

// Pack boundaries depend on the chunks' digests and not on their offsets, so that adding, editing
// or removing a file changes only the packs next to it.
Result<PackedLayer> pack_layer(LayerTree tree, const PackingOptions& options,
                               const std::shared_ptr<FileCache>& cache);

}  // namespace parareal
