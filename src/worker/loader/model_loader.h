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

// Returns the built-in model `name`, or loads NAME.so or NAME.model.py from `model_directory`. The
// model stays loaded until the process exits, which it does if a solver is called after one of the
// model's programs was replaced.
Result<const PararealModel*> load_model(const std::string& name,
                                        const std::filesystem::path& model_directory,
                                        ThreadVariables thread_variables = ThreadVariables::kFixed);

// As load_model. Fails if `specification` was completed with other files; see ModelFiles.
Result<const PararealModel*> load_unedited_model(
    const pb::ModelSpecification& specification, const std::filesystem::path& model_directory,
    ThreadVariables thread_variables = ThreadVariables::kFixed);

// For a fault of this host. An error value would claim that the solve fails on every node.
void exit_on_failure(const Result<void>& outcome);

struct ModelIdentity {
  // New runs get the first. Stored runs may have the second for the same files.
  std::vector<std::string> model_ids;
  bool has_missing_files = false;  // As in ModelFiles.
};

// In these functions, `model` is a result of load_model.
ModelIdentity get_model_identity(const PararealModel& model);
// Both cover the files that are known after `create`. The built-in model has none.
pb::ModelFingerprint compute_file_fingerprint(const PararealModel& model);
Result<void> check_file_fingerprint(const PararealModel& model,
                                    const pb::ModelFingerprint& expected);
// Runs `call_model`, which makes one call of the model. Returns compute_file_fingerprint with the
// data files of ModelFiles::add_traced_inputs. A compiled model is not traced.
Result<pb::ModelFingerprint> trace_used_files(const PararealModel& model,
                                              const std::function<Result<void>()>& call_model);
// The part of check_file_fingerprint which needs no call of `create`.
Result<void> compare_source_files(const PararealModel& model, const pb::ModelFingerprint& expected);
// Both are as in ModelFiles.
bool has_other_caches(const PararealModel& model, const pb::ModelFingerprint& expected);
Result<void> compare_inputs(const PararealModel& model, const pb::ModelFingerprint& expected,
                            bool is_created);
// Empty unless `model` is a Python model, since the data files of others are not traced.
std::optional<uint64_t> compute_listing_hash(const PararealModel& model);

// The sorted names that load_model can resolve. Loads nothing.
std::vector<std::string> list_model_names(const std::filesystem::path& model_directory);

// PARAREAL_MODEL_DIRECTORY if it is set, otherwise ../lib/parareal/models relative to the
// executable.
std::filesystem::path get_default_model_directory();

}  // namespace parareal
