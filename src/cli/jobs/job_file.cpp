#include "cli/jobs/job_file.h"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>

#include "cli/jobs/continuation.h"
#include "cli/jobs/current_adjuster.h"
#include "cli/jobs/input_cache.h"
#include "cli/jobs/model_inheritance.h"
#include "cli/jobs/ocean_job.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/toml_file.h"
#include "job/job_json.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kMaxValidationThreadCount = 8;

std::string get_user_name() {
  const passwd* user = getpwuid(getuid());
  return user != nullptr ? user->pw_name : std::to_string(getuid());
}

// The work that the jobs of a batch share.
struct BatchCaches {
  InputCache inputs;
  CurrentAdjuster currents;
};

Result<void> load_document(json document, const fs::path& path, Connection& connection,
                           BatchCaches& caches, LoadedJob& job) {
  document.emplace("name", path.stem().string());
  document.emplace("owner", get_user_name());
  document.emplace("model", json::object());
  const json given_document = document;
  std::vector<std::string> warnings;
  // parse_job refuses a [model] that is not a table.
  if (document["model"].is_object()) {
    auto read_result = read_continuation(document, path.parent_path(), connection);
    RETURN_IF_ERROR(read_result);
    std::optional<Continuation> continuation = *std::move(read_result);
    netcdf::InputArrays grid;
    if (continuation && continuation->earlier_job) {
      const LoadedJob& earlier_job = *continuation->earlier_job;
      document["model"].emplace("name", earlier_job.get_problem().model().name());
      grid = get_inherited_grid(earlier_job, document["model"]);
    }
    const Result<netcdf::ModelInputs> inputs =
        caches.inputs.read_inputs(document["model"], path.parent_path(), job, grid);
    RETURN_IF_ERROR(inputs);
    warnings = inputs->warnings;
    apply_initial_date(*inputs, document, warnings);
    if (continuation) RETURN_IF_ERROR(apply_continuation(*std::move(continuation), document, job));
  }
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  job.job = *std::move(parsed_job);
  RETURN_IF_ERROR(caches.currents.adjust_currents(given_document, document, job, warnings));
  print_warnings(job.source, warnings);
  print_warnings(job.source, find_ineffective_keys(given_document.at("model"), document["model"]));
  return validate_problem(job.get_problem());
}

Result<LoadedJob> load_job_file(const fs::path& path, Connection& connection, BatchCaches& caches) {
  Result<json> document = read_toml_file(path);
  RETURN_IF_ERROR(document);
  LoadedJob job{path, {}, {}, {}};
  const Result<void> loaded = load_document(*std::move(document), path, connection, caches, job);
  if (!loaded) return job.attribute_error(loaded.error());
  return job;
}

Result<void> validate_with_installed_models(const std::vector<LoadedJob>& jobs) {
  const auto validate_job = [&](int index) -> Result<void> {
    // The cluster completes the original with its own version of the model.
    LoadedJob copy = jobs[index];
    if (is_model_installed(copy)) RETURN_IF_ERROR(create_model(copy));
    return {};
  };
  const int thread_count = std::ranges::all_of(jobs, is_model_reentrant)
                               ? std::min(get_core_count(), kMaxValidationThreadCount)
                               : 1;
  return run_in_parallel(static_cast<int>(jobs.size()), thread_count, validate_job);
}

}  // namespace

Result<LoadedJob> read_job_file(const fs::path& path, Connection& connection) {
  BatchCaches caches;
  return load_job_file(path, connection, caches);
}

Result<std::vector<LoadedJob>> read_job_files(const std::vector<std::string>& paths,
                                              Connection& connection) {
  std::vector<LoadedJob> jobs;
  BatchCaches caches;
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(check_interrupt());
    Result<LoadedJob> job = load_job_file(path, connection, caches);
    RETURN_IF_ERROR(job);
    caches.inputs.share_arrays(*job);
    jobs.push_back(*std::move(job));
  }
  RETURN_IF_ERROR(validate_with_installed_models(jobs));
  return jobs;
}

}  // namespace parareal::cli
