// Turns the document of one job into a LoadedJob, in one pass:
//   1. Parse `continue_from`, and load the state and the earlier job that it names.
//   2. Read the data sets and the input files, on the earlier run's grid.
//   3. Choose the bundle, and inherit what the document lacks. This follows 2, because it
//      compares the inputs' digests.
//   4. Parse and validate the whole job.
#pragma once

#include <ctime>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/jobs/continuation.h"
#include "cli/jobs/input_cache.h"
#include "cli/jobs/model_rules.h"

namespace parareal::cli {

// Gives the document of the job file at `path` a name, an owner and a [model] table.
Result<void> apply_file_defaults(const std::filesystem::path& path, nlohmann::json& document);

// The jobs of one resolver share their converted inputs.
class JobResolver {
 public:
  explicit JobResolver(Connection& connection,
                       std::shared_ptr<PartStore> parts = std::make_shared<PartSpool>())
      : connection_(connection), inputs_(connection, std::move(parts)) {}

  // `document` is that of the job file at `path`, or one variant of its ensemble, whose other
  // variants do not share the [model] entries `varied_keys`. `request_id` may be empty. Returns
  // warnings. `job` may get only a predecessor_error, for match_submitted_run. The caller must
  // refuse a job that gets missing_keys.
  Result<std::vector<std::string>> resolve_job(nlohmann::json document,
                                               const std::filesystem::path& path,
                                               const std::string& request_id,
                                               const nlohmann::json& varied_keys, LoadedJob& job);

 private:
  ModelRules& get_rules(const nlohmann::json& model_table);

  Connection& connection_;
  std::time_t start_time_s_ = std::time(nullptr);  // All jobs count `deadline` from this time.
  InputCache inputs_;
  std::map<nlohmann::json, std::unique_ptr<ModelRules>> rules_;  // By model.name.
};

}  // namespace parareal::cli
