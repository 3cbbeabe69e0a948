// Finds models by name. Loading a model runs its code, so the daemon does it in workers only.
#pragma once

#include <parareal/model.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/scheme.pb.h"
#include "worker/loader/model_environment.h"

namespace parareal {

// Returns a ModelProxy of the bundle of `specification`, which must be unpacked in the BundleCache
// `cache_directory`. It stays valid until the process exits.
Result<const PararealModel*> load_bundled_model(const pb::ModelSpecification& specification,
                                                const std::filesystem::path& cache_directory,
                                                pb::Isolation isolation);

// Returns the built-in model `name`, or a ModelProxy of NAME.so or NAME.model.py in
// `model_directory`, which stays valid until the process exits.
Result<const PararealModel*> load_model(const std::string& name,
                                        const std::filesystem::path& model_directory,
                                        ThreadVariables thread_variables = ThreadVariables::kFixed);

// As load_model. Fails if `specification` was completed with other files; see ModelFiles.
Result<const PararealModel*> load_unedited_model(
    const pb::ModelSpecification& specification, const std::filesystem::path& model_directory,
    ThreadVariables thread_variables = ThreadVariables::kFixed);

struct ModelIdentity {
  // New runs get the first. Stored runs may have the second for the same files.
  std::vector<std::string> model_ids;
  bool has_missing_files = false;  // As in ModelFiles.
};

// In these functions, `model` is a result of load_model.
ModelIdentity get_model_identity(const PararealModel& model);
pb::ModelFingerprint compute_file_fingerprint(const PararealModel& model);
Result<void> compare_source_files(const PararealModel& model, const pb::ModelFingerprint& expected);

}  // namespace parareal
