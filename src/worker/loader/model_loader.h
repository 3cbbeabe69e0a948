// Loads the model of a bundle.
#pragma once

#include <parareal/model.h>

#include <filesystem>

#include "common/result.h"
#include "host/isolation.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Must call `hash_files`, which reads all files of a bundle. Its duration is not the model's.
using HashObserver = std::function<void(const std::function<void()>& hash_files)>;
// Applies to ModelImage::check_files of all images. Not thread-safe.
void set_hash_observer(HashObserver observe_hash);

// The bundle of `specification` must be unpacked in the BundleCache `cache_directory`. Both results
// stay valid until the process exits. Thread-safe.
Result<ModelImage> load_model_image(const pb::ModelSpecification& specification,
                                    const std::filesystem::path& cache_directory,
                                    pb::Isolation isolation);
// Returns a ModelProxy.
Result<const PararealModel*> load_bundled_model(const pb::ModelSpecification& specification,
                                                const std::filesystem::path& cache_directory,
                                                pb::Isolation isolation,
                                                ModelTimeouts timeouts = {});

}  // namespace parareal
