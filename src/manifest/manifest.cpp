#include "manifest/manifest.h"

#include <algorithm>
#include <set>

namespace parareal {

SizedDigest ManifestEntry::get_chunk(size_t chunk_index) const {
  const int64_t offset = static_cast<int64_t>(chunk_index) * kManifestChunkSizeBytes;
  return {chunk_digests.at(chunk_index), std::min(kManifestChunkSizeBytes, size_bytes - offset)};
}

int64_t compute_content_size_bytes(const Manifest& manifest) {
  int64_t size_bytes = 0;
  for (const ManifestEntry& entry : manifest.entries) size_bytes += entry.size_bytes;
  return size_bytes;
}

const ManifestEntry* find_entry(const Manifest& manifest, std::string_view path) {
  const auto entry = std::ranges::lower_bound(manifest.entries, path, {}, &ManifestEntry::path);
  return entry != manifest.entries.end() && entry->path == path ? &*entry : nullptr;
}

std::vector<SizedDigest> list_chunks(const Manifest& manifest) {
  std::vector<SizedDigest> chunks;
  std::set<std::string_view> listed_digests;
  for (const ManifestEntry& entry : manifest.entries) {
    for (size_t index = 0; index < entry.chunk_digests.size(); ++index) {
      if (listed_digests.insert(entry.chunk_digests[index]).second)
        chunks.push_back(entry.get_chunk(index));
    }
  }
  return chunks;
}

std::vector<SizedDigest> list_blobs(const Manifest& manifest) {
  if (manifest.packs.empty()) return list_chunks(manifest);
  std::vector<SizedDigest> blobs(manifest.packs.size());
  std::ranges::transform(manifest.packs, blobs.begin(), &ManifestPack::blob);
  return blobs;
}

}  // namespace parareal
