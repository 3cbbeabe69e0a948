// The steps of resolving a job that depend on what its model's keys and inputs mean. Only ocean/
// knows those of ocean-heat.
#pragma once

#include <memory>

#include "cli/jobs/continuation_source.h"
#include "cli/jobs/input_cache.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// JobResolver calls the steps in this order. One object serves all jobs of its model in a batch.
class ModelRules {
 public:
  virtual ~ModelRules() = default;

  // Reads the data sets and files of `document` through `cache`, and sets the keys that default to
  // their contents.
  virtual Result<ConvertedInputs> read_inputs(const ContinuationSource& source,
                                              const std::optional<LoadedJob>& earlier_job,
                                              const std::filesystem::path& job_directory,
                                              InputCache& cache, nlohmann::json& document,
                                              LoadedJob& job) const = 0;

  // Returns the input that a job file must add to its converted `inputs` to repeat the stored input
  // `name`. It is empty if they have it, or if the client derives it.
  virtual std::string find_unrepeated_input(const std::string& name,
                                            const nlohmann::json& inputs) const = 0;

  // Adds the entries of `earlier_table`, the [model] table of `earlier_job`, that `document` lacks.
  // Fails on a key or input that changes the state's grid, its mask or its model time.
  virtual Result<void> inherit_keys(const LoadedJob& earlier_job,
                                    const nlohmann::json& earlier_table, nlohmann::json& document,
                                    const LoadedJob& job) const = 0;

  // Adds the derived inputs to `document` and to `job`, which is parsed from it, and checks them.
  // Returns warnings. The first two parameters are the `document` and `varied_keys` that
  // resolve_job received.
  virtual Result<std::vector<std::string>> complete_job(const nlohmann::json& given_document,
                                                        const nlohmann::json& varied_keys,
                                                        nlohmann::json& document,
                                                        LoadedJob& job) = 0;
};

// `model_name` is that key of a [model] table, or null if it has none.
std::unique_ptr<ModelRules> make_model_rules(const nlohmann::json& model_name);

}  // namespace parareal::cli
