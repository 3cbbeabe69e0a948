// The key `model_bundle` of a job.
#pragma once

#include "job/json_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

inline constexpr const char* kModelBundleKey = "model_bundle";

// Sets model.bundle if `parent` has the key. A bundle without a manifest names a registered model.
void read_model_bundle(JsonReader& parent, pb::ModelSpecification& model);

// `manifest_digest` may be empty.
nlohmann::json format_model_bundle(const Digest& digest, const Digest& manifest_digest);
nlohmann::json format_model_bundle(const pb::ModelBundle& bundle);

// Returns the fields of a result that say which code computed it, and under which isolation.
nlohmann::json format_bundle_status(const pb::ModelBundle& bundle);

}  // namespace parareal
