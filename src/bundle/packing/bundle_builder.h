// Creates a bundle from the files of this machine.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "bundle/bundle.h"

namespace parareal {

struct BundleRequest {
  // NAME.so or NAME.model.py, which is bundled with NAME.d, or a directory, which is bundled whole.
  std::filesystem::path source;
  std::string model_name{};                 // If not empty, the NAME that the model must have.
  std::filesystem::path cache_directory{};  // Keeps packs and bytecode for later calls. Required.
  // If set, the first word of a command model's command. `source` is then its directory, and
  // `model_name` is required.
  std::string command_program{};
};

// Copies share their state. Thread-safe.
class PackedBundle {
 public:
  PackedBundle(Bundle bundle, BundleBlobReader read_blob,
               std::vector<std::filesystem::path> named_paths)
      : bundle_(std::make_shared<Bundle>(std::move(bundle))),
        read_blob_(std::move(read_blob)),
        named_paths_(std::make_shared<std::vector<std::filesystem::path>>(std::move(named_paths))) {
  }

  const Bundle& get_bundle() const { return *bundle_; }
  // Returns one of get_bundle().blobs. Later edits of the source do not affect it, unless the pack
  // has also been evicted from the cache, which gives an error.
  Result<std::string> read_blob(const Digest& digest) const { return read_blob_(digest); }
  // The reader stays valid after this object is destroyed.
  BundleBlobReader get_blob_reader() const { return read_blob_; }
  // The model's source, the paths that it declares, and the files to which its links lead.
  const std::vector<std::filesystem::path>& get_named_paths() const { return *named_paths_; }

 private:
  std::shared_ptr<const Bundle> bundle_;
  BundleBlobReader read_blob_;
  std::shared_ptr<const std::vector<std::filesystem::path>> named_paths_;
};

// Blocks, and starts child processes, but runs no code of the model. A Python model gets the
// interpreter $PARAREAL_PYTHON, or else python3. Thread-safe.
Result<PackedBundle> create_bundle(const BundleRequest& request);

}  // namespace parareal
