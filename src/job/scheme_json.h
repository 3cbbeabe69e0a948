// The field `scheme` of a planned job and of a run's status.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "scheme/scheme.pb.h"

namespace parareal {

// `problem` is complete.
nlohmann::json format_scheme(const pb::Problem& problem);

// One line of text for a result of format_scheme.
std::string summarize_scheme(const nlohmann::json& scheme);

}  // namespace parareal
