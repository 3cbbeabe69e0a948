// A tree of files whose bytes are stored as blobs. docs/internals/manifest.md has the format.
//
// Invariants of a valid manifest:
// - A tree has one encoding, so equal trees have equal content digests.
// - Each entry's parent is a directory entry, and each link resolves inside the root. Creating the
//   entries in order, or following their links, therefore never leaves the root.
// - Chunk boundaries depend only on a file's size.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/digest.h"
#include "common/result.h"

namespace parareal {

inline constexpr int64_t kManifestChunkSizeBytes = int64_t{16} << 20;
inline constexpr int64_t kMaxPackContentSizeBytes = int64_t{64} << 20;
inline constexpr int64_t kMaxManifestSizeBytes = int64_t{64} << 20;
inline constexpr int64_t kMaxManifestAttributeCount = 1'000'000;  // Including those of entries.

struct ManifestLimits {
  int64_t max_entry_count = 250'000;
  int64_t max_content_size_bytes = int64_t{1} << 42;  // The sum of all file sizes.
};

// Names a blob or a chunk.
struct SizedDigest {
  Digest digest;
  int64_t size_bytes = 0;

  bool operator==(const SizedDigest&) const = default;
};

// What a manifest's user declares, such as an array's shape. The values are arbitrary bytes.
using ManifestAttributes = std::map<std::string, std::string>;

struct ManifestEntry {
  // The numbers are part of the format.
  enum class Kind : uint8_t { kDirectory = 0, kFile = 1, kExecutable = 2, kLink = 3 };

  std::string path;  // Relative to the root, without empty, "." or ".." components.
  Kind kind = Kind::kFile;
  int64_t size_bytes = 0;
  std::vector<Digest> chunk_digests{};  // One for each started kManifestChunkSizeBytes.
  std::string link_target{};            // "." or a relative path with ".." only at its start.
  ManifestAttributes attributes{};

  bool is_file() const { return kind == Kind::kFile || kind == Kind::kExecutable; }
  SizedDigest get_chunk(size_t chunk_index) const;
  bool operator==(const ManifestEntry&) const = default;
};

// One zstd frame of the next `chunk_count` chunks of list_chunks().
struct ManifestPack {
  SizedDigest blob;
  int64_t chunk_count = 0;

  bool operator==(const ManifestPack&) const = default;
};

// Another manifest that belongs to this one's content, and that many manifests can share.
struct ManifestBase {
  Digest content_digest;
  SizedDigest blob;  // Its encoding.

  bool operator==(const ManifestBase&) const = default;
};

struct Manifest {
  ManifestAttributes attributes{};
  std::vector<ManifestEntry> entries{};  // In ascending byte order of their paths.
  std::optional<ManifestBase> base{};
  std::vector<ManifestPack> packs{};  // If empty, each chunk is a blob. Otherwise none is.

  bool operator==(const Manifest&) const = default;
};

// Fails with kInvalidArgument, and names the entry or limit.
Result<void> validate_manifest(const Manifest& manifest, const ManifestLimits& limits = {});
// Decodes and validates untrusted bytes. Accepts only what encode_manifest returns.
Result<Manifest> parse_manifest(std::string_view bytes, const ManifestLimits& limits = {});

// The following functions require a valid manifest.

// Returns the manifest's own blob.
std::string encode_manifest(const Manifest& manifest);
// Covers attributes, entries and the base's content, but not how they are packed or compressed.
// Without packs and a base, it is also the digest of the manifest's blob.
Digest compute_content_digest(const Manifest& manifest);
int64_t compute_content_size_bytes(const Manifest& manifest);
// Returns null if there is no such entry. Follows no link.
const ManifestEntry* find_entry(const Manifest& manifest, std::string_view path);
// Returns the distinct chunks, in the order of their first use.
std::vector<SizedDigest> list_chunks(const Manifest& manifest);
// Returns the blobs that hold the entries' bytes: the packs, or else the chunks. Omits the base.
std::vector<SizedDigest> list_blobs(const Manifest& manifest);

}  // namespace parareal
