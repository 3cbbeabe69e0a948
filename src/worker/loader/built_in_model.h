// What workers and nodes know of ocean-heat beyond model.h: that it is built in, and its checks of
// new jobs, which the client applies too.
#pragma once

#include <functional>
#include <span>

#include "common/result.h"
#include "parareal/model.h"
#include "scheme/scheme.pb.h"

namespace parareal {

const PararealModel& get_built_in_model();

// Returns the values of the problem's input with this index, which stay valid during the check.
using InputLoader = std::function<Result<std::span<const double>>(int input_index)>;

// Accepts any problem of another model, and any completed one, which may be stored.
// `has_own_start_date` says that the job is known not to inherit that key.
Result<void> check_built_in_job(const pb::Problem& problem, const InputLoader& load_input,
                                bool has_own_start_date = false);

// Fails with kInvalidArgument for divergent currents without a matching velocity potential.
// check_built_in_job omits this check after step 0.
Result<void> check_built_in_inputs(const pb::Problem& problem, const InputLoader& load_input);

}  // namespace parareal
