// An accepted manifest is canonical, and neither its paths nor its links leave the root.
#include <filesystem>

#include "manifest/manifest.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view bytes(data, size);
  const auto manifest = parareal::parse_manifest(bytes);
  if (!manifest) return 0;
  CHECK(encode_manifest(*manifest) == bytes, "{} bytes have another canonical encoding", size);
  for (const parareal::ManifestEntry& entry : manifest->entries) {
    CHECK(find_entry(*manifest, entry.path) == &entry, "path={} is not found", entry.path);
    std::filesystem::path path = entry.path;
    if (!entry.link_target.empty()) path = path.parent_path() / entry.link_target;
    CHECK(path.is_relative() && *path.lexically_normal().begin() != "..",
          "path={} is outside the root", path.string());
  }
  for (const parareal::SizedDigest& blob : list_blobs(*manifest))
    CHECK(blob.size_bytes > 0, "a blob has size_bytes={}", blob.size_bytes);
  return 0;
}
