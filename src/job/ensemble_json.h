// The JSON form of a run's position in an ensemble.
#pragma once

#include <nlohmann/json.hpp>

#include "job/json_reader.h"
#include "protocol/job.pb.h"

namespace parareal {

// Records any error in `reader`.
pb::EnsembleMember read_ensemble_member(JsonReader reader);
nlohmann::json format_ensemble_member(const pb::EnsembleMember& member);

}  // namespace parareal
