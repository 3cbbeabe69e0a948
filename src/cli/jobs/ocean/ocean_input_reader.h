// Collects the inputs of an ocean-heat job from its data sets and its files.
#pragma once

#include "cli/jobs/continuation_source.h"
#include "cli/jobs/input_cache.h"

namespace parareal::cli {

// Removes both from `document`. The files are read on the grid of a continued run, or else of the
// data sets.
Result<ConvertedInputs> collect_ocean_inputs(const ContinuationSource& source,
                                             const std::optional<LoadedJob>& earlier_job,
                                             const std::filesystem::path& job_directory,
                                             InputCache& cache, nlohmann::json& document,
                                             LoadedJob& job);

}  // namespace parareal::cli
