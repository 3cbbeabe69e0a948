// Derives the fields of a Problem that depend on its model.
#pragma once

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

class ModelInstance;

// Validates `problem` and makes it canonical: sets the model's version, replaces its parameters by
// the values in effect, and derives the scheme's parameters. `model` was created from `problem`.
Result<void> complete_problem(ModelInstance& model, pb::Problem& problem);

}  // namespace parareal
