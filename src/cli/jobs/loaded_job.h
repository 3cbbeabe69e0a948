// A job together with the values of its model inputs.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/client/remote_run.h"
#include "cli/jobs/series_source.h"
#include "common/digest.h"
#include "netcdf/file/input_error.h"
#include "protocol/job.pb.h"
#include "scheme/model/input_store.h"
#include "scheme/model/model_description.h"

namespace parareal {
class PackedBundle;
struct BlobFile;
}  // namespace parareal

namespace parareal::cli {

class Connection;

struct LoadedJob {
  std::string source;  // For messages: the path of the job file, or the run.
  pb::Job job;
  // By digest. The jobs of a batch share equal arrays.
  std::map<Digest, std::shared_ptr<const std::vector<double>>> arrays;
  std::vector<std::filesystem::path> input_paths;
  // If set, `arrays` may lack the input initial_state, so that an ensemble needs no memory per
  // member.
  std::function<std::vector<double>()> compute_initial_state{};
  // The job's number or else the model's, once read_job_files has created the model.
  int slots_per_solve = 1;
  // If set, `arrays` may lack later parts of split inputs. This run has them, and its bundle.
  std::optional<RemoteRun> part_source{};
  int64_t storage_bytes = 0;  // That the run needs, once read_job_files has created the model.
  // Roughly the peak memory of creating the model and perturbing its state, if that is known.
  std::optional<double> model_memory_bytes{};
  // See resubmission.h. With a `predecessor_error`, `job` has only its name and predecessor, and
  // `submitted_status` replaces its submission.
  Digest overrides_digest{};
  std::optional<Error> predecessor_error{};
  std::optional<nlohmann::json> submitted_status{};
  // As in netcdf::ModelInputs. Only inspect_job_file returns a job with missing keys.
  std::vector<netcdf::InputError> missing_keys{};
  nlohmann::json input_report = nlohmann::json::object();
  // The blobs of the job's bundle. Null if only the cluster has them, or if it accepts no job code.
  std::shared_ptr<const PackedBundle> packed_bundle{};
  // Of an earlier job that is no predecessor: the run from which a node can take its bundle.
  std::string bundle_run_id{};
  // If set, that cluster validates a plug-in's job, so that this host runs none of its code.
  Connection* validating_cluster = nullptr;
  // Of the nodes with allow_job_code, unless all have it.
  std::vector<std::string> validating_urls{};
  SeriesSources series{};
  // A command model's input initial_state, unless `part_source` has it. It is never in `arrays`.
  std::shared_ptr<const BlobFile> initial_archive{};
  // Without the ensemble's ID, which depends on the request ID. A batch has all members, in order.
  std::optional<pb::EnsembleMember> ensemble_member{};

  const pb::Problem& get_problem() const { return job.problem(); }
  Result<std::shared_ptr<const std::vector<double>>> load_input(const pb::ModelInput& input) const;
  // Returns the index or a part of a series. Thread-safe, and retains nothing.
  Result<std::string> load_blob(const Digest& digest) const;
  // Adds any missing input to `arrays`, unless it is a series.
  Result<void> load_all_inputs();
  // In the order of the problem's inputs. Requires all of them in `arrays`. A series is empty.
  InputValues get_inputs() const;
  // Stores an array, and returns the entry of model.inputs that refers to it.
  nlohmann::json add_array(const std::vector<int64_t>& shape, std::vector<double> values);
  // Prefixes the message with `source`.
  Error attribute_error(const Error& error) const;
};

// The job of a run whose `status` includes it. Later parts are downloaded when they are needed.
Result<LoadedJob> download_job(const RemoteRun& run, const nlohmann::json& status);

// Whether this host validates the job. Otherwise only a node does.
bool can_validate_locally(const LoadedJob& job);

// Creates the model on this host, and completes the problem unless it is that of a stored run.
Result<std::unique_ptr<ModelInstance>> create_model(LoadedJob& job);

// The fields of `model`, with which to label the states of the complete `job`. Fails if they or the
// model's clock are not those with which the job was completed.
Result<std::vector<ModelField>> describe_checked_fields(const LoadedJob& job,
                                                        const ModelDescription& model);

}  // namespace parareal::cli
