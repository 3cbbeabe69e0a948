// Checks the invariants of manifest.h.
#include <algorithm>
#include <ranges>

#include "common/limits.h"
#include "common/utf8.h"
#include "manifest/manifest.h"

namespace parareal {
namespace {

using Kind = ManifestEntry::Kind;

// Leaves room for a root directory within PATH_MAX.
constexpr size_t kMaxPathSizeBytes = 2048;
constexpr size_t kMaxNameSizeBytes = 255;
constexpr int kMaxPathDepth = 64;

template <typename... Arguments>
Error make_manifest_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {ErrorCode::kInvalidArgument,
          escape_invalid_utf8(fmt::format(format, std::forward<Arguments>(arguments)...))};
}

bool is_descending_path(std::string_view path) {
  const auto is_name = [](const auto& range) {
    const std::string_view name(range.begin(), range.end());
    return !name.empty() && name.size() <= kMaxNameSizeBytes && name != "." && name != "..";
  };
  return !path.empty() && path.find('\0') == std::string_view::npos &&
         std::ranges::all_of(std::views::split(path, '/'), is_name);
}

// A link's parents are directories, so each leading ".." removes one of them. A later ".." could
// follow another link, and leave the root although the path does not do so lexically.
bool is_link_inside_root(const ManifestEntry& link) {
  std::string_view target = link.link_target;
  if (target == ".") return true;
  for (auto depth = std::ranges::count(link.path, '/'); depth > 0; --depth) {
    if (target == "..") return true;
    if (!target.starts_with("../")) break;
    target.remove_prefix(3);
  }
  return target.size() <= kMaxPathSizeBytes && is_descending_path(target);
}

bool is_digest(const Digest& digest) { return digest.size() == kDigestSizeBytes; }

bool is_blob(const SizedDigest& blob) {
  return is_digest(blob.digest) && blob.size_bytes > 0 && blob.size_bytes <= kMaxBlobSizeBytes;
}

Result<void> validate_path(const std::string& path) {
  if (path.size() > kMaxPathSizeBytes || std::ranges::count(path, '/') >= kMaxPathDepth) {
    return make_manifest_error("path '{}...' exceeds {} bytes or {} components",
                               path.substr(0, 200), kMaxPathSizeBytes, kMaxPathDepth);
  }
  if (is_descending_path(path)) return {};
  return make_manifest_error(
      "path '{}' is outside the root or not normalized; expected a relative path whose components "
      "have 1 to {} bytes and are not '.' or '..'",
      path, kMaxNameSizeBytes);
}

Result<void> validate_entry(const ManifestEntry& entry) {
  RETURN_IF_ERROR(validate_path(entry.path));
  if (entry.kind > Kind::kLink || (!entry.is_file() && entry.size_bytes != 0) ||
      (entry.kind != Kind::kLink && !entry.link_target.empty())) {
    return make_manifest_error("entry '{}' has kind={}, which is unknown or contradicts its fields",
                               entry.path, static_cast<int>(entry.kind));
  }
  const int64_t capacity_bytes = std::ssize(entry.chunk_digests) * kManifestChunkSizeBytes;
  if (entry.size_bytes < 0 || entry.size_bytes > capacity_bytes ||
      entry.size_bytes <= capacity_bytes - kManifestChunkSizeBytes ||
      !std::ranges::all_of(entry.chunk_digests, is_digest)) {
    return make_manifest_error(
        "entry '{}' has {} chunks for size_bytes={}; expected one SHA-256 digest per {} bytes",
        entry.path, entry.chunk_digests.size(), entry.size_bytes, kManifestChunkSizeBytes);
  }
  if (entry.kind == Kind::kLink && !is_link_inside_root(entry)) {
    return make_manifest_error(
        "link '{}' has the target '{}', which is outside the root or not normalized", entry.path,
        entry.link_target.substr(0, kMaxPathSizeBytes));
  }
  return {};
}

Result<void> validate_tree(const Manifest& manifest) {
  const auto unordered = std::ranges::adjacent_find(manifest.entries, std::ranges::greater_equal(),
                                                    &ManifestEntry::path);
  if (unordered != manifest.entries.end()) {
    return make_manifest_error("path '{}' is duplicated or not in ascending order",
                               std::next(unordered)->path);
  }
  for (const ManifestEntry& entry : manifest.entries) {
    const size_t separator_index = entry.path.rfind('/');
    if (separator_index == std::string::npos) continue;
    const std::string_view parent_path = std::string_view(entry.path).substr(0, separator_index);
    const ManifestEntry* parent = find_entry(manifest, parent_path);
    if (parent == nullptr || parent->kind != Kind::kDirectory) {
      return make_manifest_error("path '{}' is beneath '{}', which is not a directory entry",
                                 entry.path, parent_path);
    }
  }
  return {};
}

Result<void> validate_totals(const Manifest& manifest, const ManifestLimits& limits) {
  if (std::ssize(manifest.entries) > limits.max_entry_count) {
    return make_manifest_error("the manifest has {} entries; expected at most {}",
                               manifest.entries.size(), limits.max_entry_count);
  }
  // Each size is bounded by its chunk count, so the sum cannot overflow.
  if (const int64_t size_bytes = compute_content_size_bytes(manifest);
      size_bytes > limits.max_content_size_bytes) {
    return make_manifest_error("the manifest's files have {} bytes; expected at most {}",
                               size_bytes, limits.max_content_size_bytes);
  }
  int64_t attribute_count = std::ssize(manifest.attributes);
  for (const ManifestEntry& entry : manifest.entries)
    attribute_count += std::ssize(entry.attributes);
  if (attribute_count > kMaxManifestAttributeCount ||
      std::ssize(encode_manifest(manifest)) > kMaxManifestSizeBytes) {
    return make_manifest_error("the manifest exceeds {} attributes or {} bytes",
                               kMaxManifestAttributeCount, kMaxManifestSizeBytes);
  }
  return {};
}

Result<void> validate_chunk_sizes(const Manifest& manifest) {
  std::map<Digest, int64_t> chunk_sizes;
  for (const ManifestEntry& entry : manifest.entries) {
    for (size_t index = 0; index < entry.chunk_digests.size(); ++index) {
      const auto [digest, size_bytes] = entry.get_chunk(index);
      if (chunk_sizes.try_emplace(digest, size_bytes).first->second != size_bytes) {
        return make_manifest_error("chunk {} of '{}' is also listed with another size",
                                   format_hex(digest), entry.path);
      }
    }
  }
  return {};
}

Result<void> validate_packs(const Manifest& manifest) {
  if (manifest.packs.empty()) return {};
  const std::vector<SizedDigest> chunks = list_chunks(manifest);
  std::span remaining_chunks(chunks);
  for (size_t index = 0; index < manifest.packs.size(); ++index) {
    const auto& [blob, chunk_count] = manifest.packs[index];
    if (!is_blob(blob)) {
      return make_manifest_error("pack {} needs a SHA-256 digest and a size of 1 to {} bytes",
                                 index, kMaxBlobSizeBytes);
    }
    if (chunk_count < 1 || chunk_count > std::ssize(remaining_chunks)) {
      return make_manifest_error("pack {} has chunk_count={}, but {} chunks remain", index,
                                 chunk_count, remaining_chunks.size());
    }
    int64_t size_bytes = 0;
    for (const SizedDigest& chunk : remaining_chunks.first(chunk_count))
      size_bytes += chunk.size_bytes;
    if (size_bytes > kMaxPackContentSizeBytes) {
      return make_manifest_error("the chunks of pack {} have {} bytes; expected at most {}", index,
                                 size_bytes, kMaxPackContentSizeBytes);
    }
    remaining_chunks = remaining_chunks.subspan(chunk_count);
  }
  if (remaining_chunks.empty()) return {};
  return make_manifest_error("{} chunks are in no pack", remaining_chunks.size());
}

}  // namespace

Result<void> validate_manifest(const Manifest& manifest, const ManifestLimits& limits) {
  for (const ManifestEntry& entry : manifest.entries) RETURN_IF_ERROR(validate_entry(entry));
  RETURN_IF_ERROR(validate_totals(manifest, limits));
  RETURN_IF_ERROR(validate_tree(manifest));
  RETURN_IF_ERROR(validate_chunk_sizes(manifest));
  if (manifest.base && (!is_digest(manifest.base->content_digest) || !is_blob(manifest.base->blob)))
    return make_manifest_error("the manifest's base has an invalid digest or size");
  return validate_packs(manifest);
}

}  // namespace parareal
