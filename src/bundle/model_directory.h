// A directory in which models are found by name: NAME.so, NAME.model.py, or a directory NAME that
// has one of the two.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

// PARAREAL_MODEL_DIRECTORY if it is set, otherwise ../lib/parareal/models relative to the
// executable.
std::filesystem::path get_default_model_directory();

// Returns the names in ascending order; none if `directory` cannot be listed. Blocks.
std::vector<std::string> list_model_names(const std::filesystem::path& directory);

// Returns the BundleRequest::source of a model. Fails with kNotFound if there is none, and with
// kInvalidArgument if there are several. Blocks.
Result<std::filesystem::path> find_model_source(const std::filesystem::path& directory,
                                                const std::string& name);

}  // namespace parareal
