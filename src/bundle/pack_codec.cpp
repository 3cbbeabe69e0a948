#include "bundle/pack_codec.h"

#include <zstd.h>

namespace parareal {
namespace {

constexpr int kCompressionLevel = 3;

}  // namespace

std::string get_compressor_version() {
  return fmt::format("zstd {} level {}", ZSTD_versionString(), kCompressionLevel);
}

Result<std::string> compress_pack(std::string_view content) {
  std::string pack(ZSTD_compressBound(content.size()), '\0');
  const size_t size =
      ZSTD_compress(pack.data(), pack.size(), content.data(), content.size(), kCompressionLevel);
  if (ZSTD_isError(size)) {
    return make_error(ErrorCode::kResourceExhausted, "cannot compress a pack: {}",
                      ZSTD_getErrorName(size));
  }
  pack.resize(size);
  return pack;
}

Result<std::string> decompress_pack(std::string_view pack, std::span<const SizedDigest> chunks) {
  size_t expected_size = 0;
  for (const SizedDigest& chunk : chunks) expected_size += chunk.size_bytes;
  std::string content(expected_size, '\0');
  if (ZSTD_decompress(content.data(), content.size(), pack.data(), pack.size()) != expected_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pack of the bundle is not a zstd frame of {} bytes", expected_size);
  }
  std::string_view remaining = content;
  for (const SizedDigest& chunk : chunks) {
    if (compute_digest(remaining.substr(0, chunk.size_bytes)) != chunk.digest) {
      return make_error(ErrorCode::kInvalidArgument, "a pack of the bundle lacks its chunk {}",
                        format_hex(chunk.digest));
    }
    remaining.remove_prefix(chunk.size_bytes);
  }
  return content;
}

}  // namespace parareal
