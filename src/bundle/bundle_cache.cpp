#include "bundle/bundle_cache.h"

#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "bundle/cached_layer.h"
#include "bundle/layer_unpacker.h"
#include "common/atomic_file.h"
#include "common/steady_time.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kBlockSizeBytes = 4096;
constexpr size_t kMaxSignatureCount = 4096;

fs::path get_path_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// Without its files, a TreeVerifier computes the layer's digests.
TreeEvidence read_evidence(const CachedLayer& layer) {
  TreeEvidence evidence;
  if (const Result<std::string> bytes = read_file(layer.get_signature_path(), kDigestSizeBytes))
    evidence.signature = *bytes;
  if (const Result<std::string> text = read_file(layer.get_checksum_path(), /*max_size_bytes=*/20))
    std::from_chars(text->data(), text->data() + text->size(), evidence.checksum);
  return evidence;
}

// After a failure, no process trusts the layer's signature any more.
Result<void> verify_cached_layer(const CachedLayer& layer, TreeVerifier& verifier,
                                 TreeCheck check) {
  Result<void> outcome = verifier.verify(check);
  if (!outcome && layer.is_current()) unlink(layer.get_signature_path().c_str());
  return outcome;
}

}  // namespace

struct UnpackedBundle::State {
  const Bundle bundle;
  const CachedLayer model_layer;
  const CachedLayer environment_layer;
  const fs::path model_directory = model_layer.get_files_directory();
  const fs::path environment_directory = environment_layer.get_files_directory();
  TreeVerifier model_verifier{bundle.model_layer, model_directory, TreeScope::kUnpackedLayer,
                              read_evidence(model_layer)};
  TreeVerifier environment_verifier{bundle.environment_layer, environment_directory,
                                    TreeScope::kUnpackedLayer, read_evidence(environment_layer)};
  TreeVerifier installation_verifier{bundle.environment_layer, "/", TreeScope::kInstalledFiles,
                                     /*evidence=*/{}, bundle.settings.declared_directories};
};

UnpackedBundle::UnpackedBundle(Bundle bundle, CachedLayer model_layer,
                               CachedLayer environment_layer)
    : state_(new State{std::move(bundle), std::move(model_layer), std::move(environment_layer)}) {}

const Bundle& UnpackedBundle::get_bundle() const { return state_->bundle; }

const fs::path& UnpackedBundle::get_environment_directory() const {
  return state_->environment_directory;
}

const fs::path& UnpackedBundle::get_model_directory() const { return state_->model_directory; }

Result<void> UnpackedBundle::verify_unisolated_files(TreeCheck check) const {
  RETURN_IF_ERROR(verify_cached_layer(state_->model_layer, state_->model_verifier, check));
  return state_->installation_verifier.verify(check);
}

Result<void> UnpackedBundle::verify_unpacked_files(TreeCheck check) const {
  RETURN_IF_ERROR(verify_cached_layer(state_->model_layer, state_->model_verifier, check));
  return verify_cached_layer(state_->environment_layer, state_->environment_verifier, check);
}

BundleCache::BundleCache(const fs::path& directory, int64_t max_size_bytes)
    : layers_directory_(fs::absolute(directory / "layers")), max_size_bytes_(max_size_bytes) {}

Result<UnpackedBundle> BundleCache::unpack(const Digest& manifest_digest,
                                           const BundleBlobReader& read_blob) {
  Result<Bundle> bundle = read_bundle(manifest_digest, read_blob);
  RETURN_IF_ERROR(bundle);
  RETURN_IF_ERROR(create_directories_durably(layers_directory_));
  auto environment_layer =
      acquire_layer(bundle->model_layer.base->blob.digest, bundle->environment_layer, read_blob);
  RETURN_IF_ERROR(environment_layer);
  auto model_layer = acquire_layer(manifest_digest, bundle->model_layer, read_blob);
  RETURN_IF_ERROR(model_layer);
  return UnpackedBundle(*std::move(bundle), *std::move(model_layer), *std::move(environment_layer));
}

Result<UnpackedBundle> BundleCache::open(const Digest& manifest_digest) const {
  std::map<Digest, CachedLayer> layers;
  Result<Bundle> bundle =
      read_bundle(manifest_digest, [&](const Digest& digest) -> Result<std::string> {
        auto layer = CachedLayer::open(layers_directory_ / format_hex(digest));
        RETURN_IF_ERROR(layer);
        const fs::path path = layer->get_manifest_path();
        layers.emplace(digest, *std::move(layer));
        return read_file(path, kMaxManifestSizeBytes);
      });
  RETURN_IF_ERROR(bundle);
  CachedLayer& environment_layer = layers.at(bundle->model_layer.base->blob.digest);
  return UnpackedBundle(*std::move(bundle), std::move(layers.at(manifest_digest)),
                        std::move(environment_layer));
}

bool BundleCache::release_disk_space(int64_t reserved_bytes) const {
  std::error_code error;
  const auto free_bytes = static_cast<int64_t>(fs::space(layers_directory_, error).available);
  const int64_t limit_bytes = std::max<int64_t>(free_bytes - reserved_bytes, 0) / 4;
  return error || limit_bytes >= max_size_bytes_ || evict_layers(layers_directory_, limit_bytes);
}

Result<CachedLayer> BundleCache::acquire_layer(const Digest& manifest_digest,
                                               const Manifest& manifest,
                                               const BundleBlobReader& read_blob) {
  while (true) {
    auto layer = CachedLayer::open(layers_directory_ / format_hex(manifest_digest));
    RETURN_IF_ERROR(layer);
    const auto creation_lock = layer->lock_creation();
    if (!layer->is_current()) continue;
    RETURN_IF_ERROR(creation_lock);
    if (access(layer->get_manifest_path().c_str(), F_OK) != 0 && errno == ENOENT) {
      RETURN_IF_ERROR(create_layer(*layer, manifest, read_blob));
      return layer;
    }
    const Result<void> verification = verify_layer(*layer, manifest);
    if (verification) return layer;
    // A lack of memory or descriptors is no evidence of damage.
    if (verification.error().code == ErrorCode::kResourceExhausted) return verification.error();
    RETURN_IF_ERROR(layer->discard_directory());
  }
}

Result<void> BundleCache::create_layer(const CachedLayer& layer, const Manifest& manifest,
                                       const BundleBlobReader& read_blob) {
  const fs::path root = layer.get_files_directory();
  std::error_code ignored_error;
  fs::remove_all(root, ignored_error);
  const std::string encoding = encode_manifest(manifest);
  RETURN_IF_ERROR(layer.record_size(compute_content_size_bytes(manifest) + std::ssize(encoding) +
                                    std::ssize(manifest.entries) * kBlockSizeBytes));
  RETURN_IF_ERROR(evict_layers(layers_directory_, max_size_bytes_));
  if (Result<void> result = unpack_layer(manifest, read_blob, root); !result) {
    fs::remove_all(root, ignored_error);
    return result;
  }
  RETURN_IF_ERROR(hash_layer(layer, manifest,
                             compute_tree_signature(manifest, root, TreeScope::kUnpackedLayer)));
  return replace_file(layer.get_manifest_path(), encoding, Durability::kUntilReboot);
}

Result<void> BundleCache::verify_layer(const CachedLayer& layer, const Manifest& manifest) {
  const Result<std::string> encoding = read_file(layer.get_manifest_path(), kMaxManifestSizeBytes);
  RETURN_IF_ERROR(encoding);
  if (*encoding != encode_manifest(manifest))
    return make_error(ErrorCode::kDataLoss, "{} is damaged", layer.get_manifest_path().string());
  const fs::path root = layer.get_files_directory();
  const Digest signature = compute_tree_signature(manifest, root, TreeScope::kUnpackedLayer);
  if (read_evidence(layer).signature == signature) {
    const std::lock_guard lock(mutex_);
    const Verification& verification = verifications_[root];
    if (verification.signature == signature && get_steady_time_s() < verification.next_hash_time_s)
      return {};
  }
  return hash_layer(layer, manifest, signature);
}

Result<void> BundleCache::hash_layer(const CachedLayer& layer, const Manifest& manifest,
                                     const Digest& signature) {
  const double start_time_s = get_steady_time_s();
  const Result<Checksum> checksum =
      verify_tree(manifest, layer.get_files_directory(), TreeScope::kUnpackedLayer);
  RETURN_IF_ERROR(checksum);
  const double next_hash_time_s =
      compute_next_hash_time_s(manifest, get_steady_time_s() - start_time_s);
  const TreeEvidence evidence = read_evidence(layer);
  // The file only saves time, so a full disk must not discard a layer of an earlier release.
  if (evidence.checksum != *checksum) {
    std::ignore = replace_file(layer.get_checksum_path(), std::to_string(*checksum),
                               Durability::kUntilReboot);
  }
  if (evidence.signature != signature)
    RETURN_IF_ERROR(replace_file(layer.get_signature_path(), signature, Durability::kUntilReboot));
  const std::lock_guard lock(mutex_);
  if (verifications_.size() >= kMaxSignatureCount) verifications_.clear();
  verifications_[layer.get_files_directory()] = {signature, next_hash_time_s};
  return {};
}

Result<fs::path> get_user_cache_directory() {
  if (const fs::path directory = get_path_variable("PARAREAL_CACHE_DIRECTORY");
      !directory.empty()) {
    RETURN_IF_ERROR(create_directories_durably(directory));
    return fs::absolute(directory);
  }
  fs::path directory = get_path_variable("XDG_CACHE_HOME") / "parareal";
  if (directory.is_relative()) directory = get_path_variable("HOME") / ".cache/parareal";
  if (directory.is_absolute() && create_directories_durably(directory) &&
      access(directory.c_str(), W_OK) == 0) {
    return directory;
  }
  directory = fmt::format("/tmp/parareal-cache-{}", geteuid());
  struct stat status{};
  if ((mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) ||
      lstat(directory.c_str(), &status) != 0) {
    return make_errno_error("create", directory);
  }
  if (S_ISDIR(status.st_mode) && status.st_uid == geteuid()) return directory;
  return make_error(ErrorCode::kIo,
                    "{} is not a directory of this user; set PARAREAL_CACHE_DIRECTORY",
                    directory.string());
}

}  // namespace parareal
