// A model with all the files that it can use. docs/bundles.md describes what it contains.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "bundle/declared_directories.h"
#include "manifest/manifest.h"

namespace parareal {

// Of both layers together.
inline constexpr ManifestLimits kBundleLimits = {.max_entry_count = 250'000,
                                                 .max_content_size_bytes = int64_t{8} << 30};
inline constexpr int kMaxBundleBlobCount = 2048;
// Where a model sees its model layer. The environment layer is its root directory.
inline constexpr std::string_view kModelMountPath = "/model";

// How to run the model. These are the attributes of the model layer.
struct BundleSettings {
  std::string model_name;
  // The interpreter's absolute path in the environment layer. Empty for a shared library.
  std::string python_path{};
  std::map<std::string, std::string> variables{};  // Environment variables, including PATH.
  bool is_cpu_independent = false;
  DeclaredDirectories declared_directories{};
  bool is_command = false;  // A job gives a command, and there is no model file.

  // Returns NAME.so or NAME.model.py, a file at the top of the model layer.
  std::string get_model_file_name() const;
  bool operator==(const BundleSettings&) const = default;
};

struct Bundle {
  // The identity: covers the settings and both layers' paths, bytes, execute bits and link targets.
  Digest digest;
  // The blob of the model layer's manifest, from which all other blobs are reachable. Unlike
  // `digest`, it depends on the compressor.
  Digest manifest_digest;
  BundleSettings settings;
  Manifest model_layer;
  Manifest environment_layer;
  // All distinct blobs: the manifests of the model and environment layers, then the packs.
  std::vector<SizedDigest> blobs;
};

// Returns a blob's bytes. May be called from several threads at once. Callers verify the digest.
using BundleBlobReader = std::function<Result<std::string>(const Digest&)>;

// Reads and validates the two manifests of an untrusted bundle. Fails with kInvalidArgument for an
// invalid or oversized bundle, kDataLoss for a blob with another digest, or the reader's error.
Result<Bundle> read_bundle(const Digest& manifest_digest, const BundleBlobReader& read_blob);

// Whether the model's host mounts something else at this top-level name of an environment layer.
bool is_reserved_directory_name(std::string_view name);
Result<void> validate_model_name(std::string_view name);
ManifestAttributes encode_bundle_settings(const BundleSettings& settings);
// Fails with kDataLoss if the blob's bytes have another digest.
Result<std::string> read_verified_blob(const Digest& digest, const BundleBlobReader& read_blob);

}  // namespace parareal
