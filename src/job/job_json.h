// The JSON form of a job: the keys of the job file, with each entry of model.inputs replaced by
// {"shape": [...], "sha256": "..."} of a float64 blob.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "common/result.h"
#include "job/json_reader.h"
#include "protocol/job.pb.h"

namespace parareal {

inline constexpr double kDefaultTolerance = 1e-3;

// Applies the defaults. The problem is not yet complete: the model has not seen its keys. Fails
// with kInvalidArgument and a message that names the key, its value and the allowed range.
Result<pb::Job> parse_job(const nlohmann::json& document);

// Refuses an unknown top-level key of a job file, and lists those that its author may use.
Result<void> check_job_file_keys(const nlohmann::json& document);

// parse_job and complete_problem restore `job` from the result, given the same model version.
nlohmann::json format_job(const pb::Job& job);

// As format_job, without the model's defaults that parse_job refuses, such as a text with a tab.
nlohmann::json format_submittable_job(pb::Job job);

// The inverse of format_hex for a serialized message. Returns false if `hex_text` is invalid.
bool parse_hex_message(const std::string& hex_text, google::protobuf::MessageLite& message);

std::string_view format_priority(pb::Priority priority);
// These read the job keys that `update` changes too, or their defaults.
pb::Priority read_priority(JsonReader& reader);
double read_retention_days(JsonReader& reader);

}  // namespace parareal
