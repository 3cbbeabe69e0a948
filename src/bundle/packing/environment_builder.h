// Decides which files of this machine form a model's environment layer.
#pragma once

#include "bundle/bundle.h"
#include "bundle/packing/file_cache.h"
#include "bundle/packing/model_source.h"

namespace parareal {

// Fills `environment_layer`, and adds to `source.tree` the libraries that are found through
// $ORIGIN.
Result<BundleSettings> build_environment(ModelSource& source, FileCache& cache,
                                         LayerTree& environment_layer);

}  // namespace parareal
