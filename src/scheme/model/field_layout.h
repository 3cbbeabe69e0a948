#pragma once

#include <cstdint>
#include <vector>

#include "common/result.h"
#include "scheme/problem/model_field.h"

namespace parareal {

// Takes `fields` in the order of a model's description. Assigns masks and integrals to variables,
// moves the variables to the front, and checks that they partition a state of `value_count` values.
Result<std::vector<ModelField>> arrange_fields(std::vector<ModelField> fields, int64_t value_count);

}  // namespace parareal
