#include "bundle/packing/layer_packer.h"

#include <boost/endian/conversion.hpp>
#include <set>

#include "bundle/pack_codec.h"
#include "common/parallel_loop.h"

namespace parareal {
namespace {

// Half of what the format allows, since a node holds whole packs in memory.
constexpr int64_t kMaxPackSizeBytes = kMaxPackContentSizeBytes / 2;

struct SourceChunk {
  const std::string* path;
  const LayerFile* file;
  int64_t offset;
  int64_t size_bytes;
  Digest digest{};
};
using PackChunks = std::vector<SourceChunk>;

Result<std::vector<SourceChunk>> hash_chunks(const LayerTree& tree) {
  std::vector<SourceChunk> chunks;
  for (const auto& [path, file] : tree.get_files()) {
    for (int64_t offset = 0; offset < file.size_bytes; offset += kManifestChunkSizeBytes) {
      chunks.push_back(
          {&path, &file, offset, std::min(kManifestChunkSizeBytes, file.size_bytes - offset)});
    }
  }
  const auto hash_chunk = [&](int index) -> Result<void> {
    SourceChunk& chunk = chunks[index];
    const Result<std::string> bytes = chunk.file->read_range(chunk.offset, chunk.size_bytes);
    RETURN_IF_ERROR(bytes);
    chunk.digest = compute_digest(*bytes);
    return {};
  };
  RETURN_IF_ERROR(run_parallel_loop(std::ssize(chunks), get_packing_thread_count(), hash_chunk));
  return chunks;
}

std::vector<ManifestEntry> make_entries(const LayerTree& tree,
                                        std::span<const SourceChunk> chunks) {
  std::vector<ManifestEntry> entries;
  for (const auto& [path, file] : tree.get_files()) {
    ManifestEntry entry{path, file.kind, file.size_bytes};
    if (file.kind == ManifestEntry::Kind::kLink) entry.link_target = file.content;
    for (; !chunks.empty() && chunks.front().file == &file; chunks = chunks.subspan(1))
      entry.chunk_digests.push_back(chunks.front().digest);
    entries.push_back(std::move(entry));
  }
  return entries;
}

std::vector<PackChunks> group_chunks(std::span<const SourceChunk> chunks,
                                     const PackingOptions& options) {
  const int64_t max_size_bytes = std::min(kMaxPackSizeBytes, 4 * options.mean_pack_size_bytes);
  std::vector<PackChunks> packs;
  std::set<std::string_view> packed_digests;
  int64_t free_size_bytes = 0;
  for (const SourceChunk& chunk : chunks) {
    if (!packed_digests.insert(chunk.digest).second) continue;
    const bool is_separate =
        chunk.size_bytes >= options.mean_pack_size_bytes || *chunk.path == options.separate_path;
    if (is_separate || chunk.size_bytes > free_size_bytes) {
      packs.emplace_back();
      free_size_bytes = max_size_bytes;
    }
    packs.back().push_back(chunk);
    // A chunk ends its pack with the probability size_bytes / mean_pack_size_bytes.
    const int64_t random_value =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(chunk.digest.data()));
    const bool is_last =
        is_separate || random_value % options.mean_pack_size_bytes < chunk.size_bytes;
    free_size_bytes = is_last ? 0 : free_size_bytes - chunk.size_bytes;
  }
  return packs;
}

Result<std::string> compress_chunks(const PackChunks& chunks) {
  std::string content;
  for (const SourceChunk& chunk : chunks) {
    const Result<std::string> bytes = chunk.file->read_range(chunk.offset, chunk.size_bytes);
    RETURN_IF_ERROR(bytes);
    if (compute_digest(*bytes) != chunk.digest) return chunk.file->make_modification_error();
    content += *bytes;
  }
  return compress_pack(content);
}

Result<std::string> read_pack(const PackChunks& chunks, FileCache& cache) {
  std::string key = get_compressor_version();
  for (const SourceChunk& chunk : chunks) key += chunk.digest;
  return cache.get_or_compute(compute_digest(key), [&] { return compress_chunks(chunks); });
}

}  // namespace

Result<PackedLayer> pack_layer(LayerTree tree, const PackingOptions& options,
                               const std::shared_ptr<FileCache>& cache) {
  const auto shared_tree = std::make_shared<const LayerTree>(std::move(tree));
  const auto chunks = hash_chunks(*shared_tree);
  RETURN_IF_ERROR(chunks);
  std::vector<PackChunks> packs = group_chunks(*chunks, options);
  PackedLayer layer;
  layer.manifest.entries = make_entries(*shared_tree, *chunks);
  layer.manifest.packs.resize(packs.size());
  const auto describe_pack = [&](int index) -> Result<void> {
    const Result<std::string> pack = read_pack(packs[index], *cache);
    RETURN_IF_ERROR(pack);
    layer.manifest.packs[index] = {{compute_digest(*pack), std::ssize(*pack)},
                                   std::ssize(packs[index])};
    return {};
  };
  RETURN_IF_ERROR(run_parallel_loop(std::ssize(packs), get_packing_thread_count(), describe_pack));
  for (size_t index = 0; index < packs.size(); ++index) {
    // The chunks point into `shared_tree`.
    layer.pack_readers[layer.manifest.packs[index].blob.digest] =
        [shared_tree, cache, pack = std::move(packs[index])] { return read_pack(pack, *cache); };
  }
  return layer;
}

}  // namespace parareal
