// The keys of a command model that state their defaults.
#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

// Removes them, so that equal jobs have equal problems. It does nothing for another model.
void normalize_command_keys(pb::Problem& problem);

}  // namespace parareal
