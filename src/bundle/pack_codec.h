// The compression of a manifest's packs.
#pragma once

#include <span>
#include <string>

#include "manifest/manifest.h"

namespace parareal {

// Equal content gives equal packs while this value is the same.
std::string get_compressor_version();
Result<std::string> compress_pack(std::string_view content);
// Returns the concatenated chunks of an untrusted pack, after checking the digest of each.
Result<std::string> decompress_pack(std::string_view pack, std::span<const SizedDigest> chunks);

}  // namespace parareal
