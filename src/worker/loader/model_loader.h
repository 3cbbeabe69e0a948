// Loads the model of a bundle.
#pragma once

#include <parareal/model.h>

#include <filesystem>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Returns a ModelProxy of the bundle of `specification`, which must be unpacked in the BundleCache
// `cache_directory`. It stays valid until the process exits. Thread-safe.
Result<const PararealModel*> load_bundled_model(const pb::ModelSpecification& specification,
                                                const std::filesystem::path& cache_directory,
                                                pb::Isolation isolation);

}  // namespace parareal
