#include "bundle/layer_unpacker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "bundle/pack_codec.h"
#include "common/file.h"
#include "common/parallel_loop.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Kind = ManifestEntry::Kind;

// 2000-01-01. Some programs refuse files that are older than the ZIP format.
constexpr timespec kModificationTime = {946'684'800, 0};
// Each thread holds one pack and its content in memory.
constexpr int kMaxThreadCount = 2;

struct ChunkLocation {
  const ManifestEntry* entry;
  int64_t offset;
};
using ChunkLocations = std::map<std::string_view, std::vector<ChunkLocation>>;

Result<void> create_entry(const ManifestEntry& entry, const fs::path& path) {
  if (entry.is_file()) return write_new_file(path, {}, 0600);
  const int status = entry.kind == Kind::kLink ? symlink(entry.link_target.c_str(), path.c_str())
                                               : mkdir(path.c_str(), 0700);
  if (status != 0) return make_errno_error("create", path);
  return {};
}

Result<void> write_chunk(const fs::path& path, int64_t offset, std::string_view bytes) {
  auto file = open_file(path, O_WRONLY | O_NOFOLLOW);
  RETURN_IF_ERROR(file);
  if (lseek(file->get(), offset, SEEK_SET) < 0 ||
      !write_exactly(file->get(), std::as_bytes(std::span(bytes))) || close(file->release()) != 0) {
    return make_errno_error("write", path);
  }
  return {};
}

Result<void> write_pack(std::string_view pack, std::span<const SizedDigest> chunks,
                        const ChunkLocations& locations, const fs::path& root) {
  const Result<std::string> content = decompress_pack(pack, chunks);
  RETURN_IF_ERROR(content);
  std::string_view remaining = *content;
  for (const SizedDigest& chunk : chunks) {
    for (const auto& [entry, offset] : locations.at(chunk.digest))
      RETURN_IF_ERROR(
          write_chunk(root / entry->path, offset, remaining.substr(0, chunk.size_bytes)));
    remaining.remove_prefix(chunk.size_bytes);
  }
  return {};
}

Result<void> set_metadata(Kind kind, const fs::path& path) {
  // Directories stay writable, so that their owner can delete the tree.
  const mode_t mode = kind == Kind::kDirectory ? 0755 : kind == Kind::kExecutable ? 0555 : 0444;
  const std::array times = {kModificationTime, kModificationTime};
  if ((kind != Kind::kLink && chmod(path.c_str(), mode) != 0) ||
      utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return make_errno_error("set the mode and time of", path);
  }
  return {};
}

}  // namespace

Result<void> unpack_layer(const Manifest& layer, const BundleBlobReader& read_blob,
                          const fs::path& root) {
  if (mkdir(root.c_str(), 0700) != 0) return make_errno_error("create", root);
  ChunkLocations locations;
  for (const ManifestEntry& entry : layer.entries) {
    RETURN_IF_ERROR(create_entry(entry, root / entry.path));
    for (int64_t index = 0; index < std::ssize(entry.chunk_digests); ++index)
      locations[entry.chunk_digests[index]].push_back({&entry, index * kManifestChunkSizeBytes});
  }

  const std::vector<SizedDigest> chunks = list_chunks(layer);
  std::vector<std::span<const SizedDigest>> pack_chunks;
  for (std::span remaining(chunks); const ManifestPack& pack : layer.packs) {
    pack_chunks.push_back(remaining.first(pack.chunk_count));
    remaining = remaining.subspan(pack.chunk_count);
  }
  const auto unpack_pack = [&](int index) -> Result<void> {
    const Result<std::string> pack = read_verified_blob(layer.packs[index].blob.digest, read_blob);
    RETURN_IF_ERROR(pack);
    return write_pack(*pack, pack_chunks[index], locations, root);
  };
  RETURN_IF_ERROR(run_parallel_loop(std::ssize(layer.packs),
                                    std::min(kMaxThreadCount, get_core_count()), unpack_pack));

  for (const ManifestEntry& entry : layer.entries)
    RETURN_IF_ERROR(set_metadata(entry.kind, root / entry.path));
  return set_metadata(Kind::kDirectory, root);
}

}  // namespace parareal
