// The files in which a client or a delivery writes the result of a command model.
// docs/command-models.md describes them.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "common/digest.h"
#include "protocol/job.pb.h"

namespace parareal {

// In the directory of a slice.
inline constexpr const char* kStateDirectoryName = "state";
inline constexpr const char* kOutputsDirectoryName = "outputs";
inline constexpr const char* kSliceDescriptionName = "slice.json";
// Beside the directories of the slices.
inline constexpr const char* kRunDescriptionName = "run.json";

std::string format_slice_directory_name(int slice_index);

inline constexpr const char* kDescriptionDigestKey = "metadata_sha256";

// Of a slice's description, without that digest and the failure that a later fetch may add.
Digest compute_description_digest(nlohmann::json description);

// Has what a continuation needs, and depends only on the problem and on `certificate`, whose
// output is the state at `end_step_index`.
nlohmann::json format_slice_description(const pb::Job& job, int64_t end_step_index,
                                        const pb::Certificate& certificate);

// `run_id` is empty for a local solve. `failure_code` is the run's disproving_failure_code.
nlohmann::json format_run_description(const pb::Job& job, const std::string& run_id,
                                      std::span<const pb::Certificate> certificates,
                                      bool is_partial, std::string_view failure_code = {});

// The content of the file of either description.
std::string format_description_file(const nlohmann::json& description);

}  // namespace parareal
