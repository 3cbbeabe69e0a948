// The keys of a perturbation.
#pragma once

#include "job/json_reader.h"
#include "scheme/model/state_perturbation.h"

namespace parareal {

// Reads `amplitude` and `seed`.
Perturbation read_perturbation(JsonReader& reader);

// Also has `realization`.
nlohmann::json format_perturbation(const Perturbation& perturbation);

}  // namespace parareal
