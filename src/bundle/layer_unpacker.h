#pragma once

#include <filesystem>

#include "bundle/bundle.h"

namespace parareal {

// Creates the directory `root` with the entries of a valid, packed manifest. Files are read-only,
// and all entries have one fixed modification time. Does not fsync. A failure leaves a partial
// tree.
Result<void> unpack_layer(const Manifest& layer, const BundleBlobReader& read_blob,
                          const std::filesystem::path& root);

}  // namespace parareal
