// Chooses the bundle of a job file's model (docs/jobs.md).
#pragma once

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Bundles each source once per process, so that all jobs of a command get one version of its
// files. The parameters are those of a BundleRequest. Thread-safe.
Result<std::shared_ptr<const PackedBundle>> pack_model(const std::filesystem::path& source,
                                                       const std::string& model_name,
                                                       const std::string& command_program = "");

// Replaces the key model.source of `document`, if it has one, by model.name and model_bundle.
Result<void> read_model_source(nlohmann::json& document, const std::filesystem::path& job_directory,
                               LoadedJob& job);

// Completes read_model_source. Without a source, a plug-in has the first of these: the bundle of
// `earlier_job`; this host's model of its name; the registered one. The last two precede the bundle
// of a restart file only if `given_document` has model.name: an inherited name selects no other
// code.
Result<void> choose_model_bundle(const nlohmann::json& given_document, nlohmann::json& document,
                                 const std::optional<LoadedJob>& earlier_job, LoadedJob& job,
                                 std::vector<std::string>& warnings);

// If the storage nodes have several CPU classes, restricts job.validating_urls to the live ones of
// the class that will solve the parsed job. Its error bounds come from the validating node's CPU.
Result<void> select_nodes_of_cpu_class(LoadedJob& job);

}  // namespace parareal::cli
