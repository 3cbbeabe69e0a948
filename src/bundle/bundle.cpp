#include "bundle/bundle.h"

#include <algorithm>
#include <cctype>

#include "common/utf8.h"

namespace parareal {
namespace {

constexpr const char* kNameKey = "model.name";
constexpr const char* kPythonKey = "model.python";
constexpr const char* kCpuIndependenceKey = "model.cpu_independent";
constexpr const char* kCommandKey = "model.command";
constexpr std::string_view kVariablePrefix = "variable.";
constexpr std::string_view kDirectoryPrefix = "directory.";
constexpr std::string_view kExclusionPrefix = "exclusion.";
constexpr size_t kMaxModelNameLength = 64;
constexpr size_t kMaxSettingsSizeBytes = 65536;

bool is_variable_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  });
}

Result<BundleSettings> decode_settings(const ManifestAttributes& attributes) {
  BundleSettings settings;
  size_t size_bytes = 0;
  for (const auto& [key, value] : attributes) {
    size_bytes += key.size() + value.size();
    if (size_bytes > kMaxSettingsSizeBytes || value.find('\0') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the bundle's settings and variables exceed {} bytes or have a zero byte",
                        kMaxSettingsSizeBytes);
    }
    const std::string variable_name =
        key.starts_with(kVariablePrefix) ? key.substr(kVariablePrefix.size()) : "";
    if (key == kNameKey) {
      settings.model_name = value;
    } else if (key == kPythonKey && value.starts_with('/')) {
      settings.python_path = value;
    } else if (key == kCpuIndependenceKey && value == "true") {
      settings.is_cpu_independent = true;
    } else if (key == kCommandKey && value == "true") {
      settings.is_command = true;
    } else if (key.starts_with(kDirectoryPrefix) && value.starts_with('/')) {
      settings.declared_directories.paths.insert(value);
    } else if (key.starts_with(kExclusionPrefix)) {
      settings.declared_directories.excluded_patterns.push_back(value);
    } else if (is_variable_name(variable_name)) {
      settings.variables[variable_name] = value;
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "the bundle's attribute '{}' is unknown or has an invalid name or value",
                        escape_invalid_utf8(key));
    }
  }
  RETURN_IF_ERROR(validate_model_name(settings.model_name));
  return settings;
}

Result<Manifest> read_layer(const Digest& digest, const BundleBlobReader& read_blob,
                            std::vector<SizedDigest>& blobs) {
  const Result<std::string> bytes = read_verified_blob(digest, read_blob);
  RETURN_IF_ERROR(bytes);
  blobs.push_back({digest, std::ssize(*bytes)});
  Result<Manifest> manifest = parse_manifest(*bytes, kBundleLimits);
  if (manifest) return manifest;
  return make_error(ErrorCode::kInvalidArgument, "the bundle is invalid: {}",
                    manifest.error().message);
}

Result<void> validate_layers(const Bundle& bundle) {
  const Manifest& environment = bundle.environment_layer;
  if (environment.base || bundle.model_layer.base !=
                              ManifestBase{compute_content_digest(environment), bundle.blobs[1]}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the bundle's environment layer does not match its model layer's base");
  }
  const size_t entry_count = environment.entries.size() + bundle.model_layer.entries.size();
  const int64_t size_bytes =
      compute_content_size_bytes(environment) + compute_content_size_bytes(bundle.model_layer);
  if (std::cmp_greater(entry_count, kBundleLimits.max_entry_count) ||
      size_bytes > kBundleLimits.max_content_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the bundle has {} entries and {} bytes; expected at most {} and {}",
                      entry_count, size_bytes, kBundleLimits.max_entry_count,
                      kBundleLimits.max_content_size_bytes);
  }
  for (const ManifestEntry& entry : environment.entries) {
    if (is_reserved_directory_name(entry.path)) {
      return make_error(ErrorCode::kInvalidArgument, "the bundle has the reserved path /{}",
                        entry.path);
    }
  }
  if (bundle.settings.is_command) return {};
  const std::string file_name = bundle.settings.get_model_file_name();
  const ManifestEntry* model_file = find_entry(bundle.model_layer, file_name);
  if (model_file == nullptr || !model_file->is_file())
    return make_error(ErrorCode::kInvalidArgument, "the bundle has no file {}", file_name);
  return {};
}

Result<void> append_packs(const Manifest& layer, std::vector<SizedDigest>& blobs) {
  if (layer.packs.empty() && compute_content_size_bytes(layer) > 0)
    return make_error(ErrorCode::kInvalidArgument, "a layer of the bundle has no packs");
  for (const ManifestPack& pack : layer.packs) {
    if (std::ranges::find(blobs, pack.blob) == blobs.end()) blobs.push_back(pack.blob);
    if (std::ssize(blobs) > kMaxBundleBlobCount) {
      return make_error(ErrorCode::kInvalidArgument, "the bundle has more than {} blobs",
                        kMaxBundleBlobCount);
    }
  }
  return {};
}

}  // namespace

std::string BundleSettings::get_model_file_name() const {
  return model_name + (python_path.empty() ? ".so" : ".model.py");
}

Result<Bundle> read_bundle(const Digest& manifest_digest, const BundleBlobReader& read_blob) {
  std::vector<SizedDigest> blobs;
  Result<Manifest> model_layer = read_layer(manifest_digest, read_blob, blobs);
  RETURN_IF_ERROR(model_layer);
  Result<BundleSettings> settings = decode_settings(model_layer->attributes);
  RETURN_IF_ERROR(settings);
  if (!model_layer->base)
    return make_error(ErrorCode::kInvalidArgument, "the bundle has no environment layer");
  Result<Manifest> environment_layer = read_layer(model_layer->base->blob.digest, read_blob, blobs);
  RETURN_IF_ERROR(environment_layer);
  Bundle bundle{compute_content_digest(*model_layer),
                manifest_digest,
                *std::move(settings),
                *std::move(model_layer),
                *std::move(environment_layer),
                std::move(blobs)};
  RETURN_IF_ERROR(validate_layers(bundle));
  RETURN_IF_ERROR(append_packs(bundle.model_layer, bundle.blobs));
  RETURN_IF_ERROR(append_packs(bundle.environment_layer, bundle.blobs));
  return bundle;
}

bool is_reserved_directory_name(std::string_view name) {
  return name == kModelMountPath.substr(1) || name == "parareal" || name == "proc" || name == "dev";
}

Result<void> validate_model_name(std::string_view name) {
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_';
  };
  if (!name.empty() && name.size() <= kMaxModelNameLength && std::ranges::all_of(name, is_valid))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the model name '{}' is invalid; expected 1 to {} letters, digits, '-' or '_'",
                    escape_invalid_utf8(name), kMaxModelNameLength);
}

ManifestAttributes encode_bundle_settings(const BundleSettings& settings) {
  ManifestAttributes attributes = {{kNameKey, settings.model_name}};
  if (!settings.python_path.empty()) attributes[kPythonKey] = settings.python_path;
  if (settings.is_cpu_independent) attributes[kCpuIndependenceKey] = "true";
  if (settings.is_command) attributes[kCommandKey] = "true";
  for (const auto& [name, value] : settings.variables)
    attributes[std::string(kVariablePrefix) + name] = value;
  const auto add_list = [&](std::string_view prefix, const auto& values) {
    for (int index = 0; const std::string& value : values)
      attributes[fmt::format("{}{:05}", prefix, index++)] = value;
  };
  add_list(kDirectoryPrefix, settings.declared_directories.paths);
  add_list(kExclusionPrefix, settings.declared_directories.excluded_patterns);
  return attributes;
}

Result<std::string> read_verified_blob(const Digest& digest, const BundleBlobReader& read_blob) {
  Result<std::string> bytes = read_blob(digest);
  if (!bytes || compute_digest(*bytes) == digest) return bytes;
  return make_error(ErrorCode::kDataLoss, "the bundle's blob {} has another digest",
                    format_hex(digest));
}

}  // namespace parareal
