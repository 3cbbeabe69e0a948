// The top-level job keys that a continuation takes from the job of its initial state.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "scheme/scheme.pb.h"

namespace parareal {

// Has the keys of `problem` that a continuation gets unless it gives them, apart from the tables.
// A tolerance above the default is not inherited.
nlohmann::json format_inherited_keys(const pb::Problem& problem);

}  // namespace parareal
