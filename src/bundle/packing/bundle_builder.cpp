#include "bundle/packing/bundle_builder.h"

#include <algorithm>
#include <bit>

#include "bundle/packing/environment_builder.h"
#include "bundle/packing/layer_packer.h"
#include "common/utf8.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kEnvironmentPackSizeBytes = 8 << 20;
constexpr int64_t kMinModelPackSizeBytes = 256 << 10;
constexpr uint64_t kTargetModelPackCount = 32;

using BlobReaders = decltype(PackedLayer::pack_readers);

// Small packs keep the upload after an edit small, but a run's record lists each of them.
int64_t choose_model_pack_size(const LayerTree& tree) {
  return std::clamp<int64_t>(std::bit_ceil(tree.get_size_bytes() / kTargetModelPackCount),
                             kMinModelPackSizeBytes, kEnvironmentPackSizeBytes);
}

SizedDigest add_manifest_blob(const Manifest& manifest, BlobReaders& readers) {
  std::string bytes = encode_manifest(manifest);
  SizedDigest blob{compute_digest(bytes), std::ssize(bytes)};
  readers[blob.digest] = [bytes = std::move(bytes)] { return bytes; };
  return blob;
}

std::vector<fs::path> list_named_paths(const ModelSource& source) {
  std::vector<fs::path> paths{source.directory / source.file_name};
  for (const std::string& path : source.config.paths) paths.push_back(source.directory / path);
  std::error_code ignored_error;
  const fs::path directory = fs::canonical(source.directory, ignored_error);
  const auto& files = source.tree.get_files();
  for (const auto& [name, file] : files) {
    if (!file.source_path.empty() &&
        fs::canonical(file.source_path, ignored_error) != directory / name) {
      paths.push_back(file.source_path);
    }
    if (file.kind != ManifestEntry::Kind::kLink) continue;
    // Its target is in the layer too.
    const fs::path target = fs::canonical(directory / name, ignored_error);
    paths.push_back(target);
    const std::string prefix = target.lexically_relative(directory) / "";
    for (auto entry = files.lower_bound(prefix);
         entry != files.end() && entry->first.starts_with(prefix); ++entry) {
      paths.push_back(directory / entry->first);
    }
  }
  return paths;
}

Result<PackedBundle> pack_source(const BundleRequest& request) {
  Result<ModelSource> source =
      request.command_program.empty()
          ? read_model_source(request.source, request.model_name)
          : read_command_source(request.source, request.model_name, request.command_program);
  RETURN_IF_ERROR(source);
  const auto cache = std::make_shared<FileCache>(request.cache_directory / "packing");
  LayerTree environment_tree;
  const Result<BundleSettings> settings = build_environment(*source, *cache, environment_tree);
  RETURN_IF_ERROR(settings);

  std::vector<fs::path> named_paths = list_named_paths(*source);
  const PackingOptions model_options{choose_model_pack_size(source->tree), source->file_name};
  Result<PackedLayer> model = pack_layer(std::move(source->tree), model_options, cache);
  RETURN_IF_ERROR(model);
  Result<PackedLayer> environment =
      pack_layer(std::move(environment_tree), {kEnvironmentPackSizeBytes}, cache);
  RETURN_IF_ERROR(environment);
  cache->evict_files();

  const auto readers = std::make_shared<BlobReaders>(std::move(model->pack_readers));
  readers->merge(environment->pack_readers);
  model->manifest.attributes = encode_bundle_settings(*settings);
  model->manifest.base = {compute_content_digest(environment->manifest),
                          add_manifest_blob(environment->manifest, *readers)};
  const Digest manifest_digest = add_manifest_blob(model->manifest, *readers).digest;
  const BundleBlobReader read_blob = [readers](const Digest& digest) -> Result<std::string> {
    if (readers->contains(digest)) return readers->at(digest)();
    return make_error(ErrorCode::kNotFound, "the bundle has no blob {}", format_hex(digest));
  };
  Result<Bundle> bundle = read_bundle(manifest_digest, read_blob);
  RETURN_IF_ERROR(bundle);
  return PackedBundle(*std::move(bundle), read_blob, std::move(named_paths));
}

}  // namespace

Result<PackedBundle> create_bundle(const BundleRequest& request) {
  CHECK(!request.cache_directory.empty(), "source={} has no cache_directory",
        request.source.string());
  Result<PackedBundle> bundle = pack_source(request);
  if (bundle) return bundle;
  const auto& [code, message] = bundle.error();
  return Error{
      code == ErrorCode::kNotFound ? ErrorCode::kInvalidArgument : code,
      escape_invalid_utf8(fmt::format("cannot bundle {}: {}", request.source.string(), message))};
}

}  // namespace parareal
