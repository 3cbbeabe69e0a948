// A model ID names a model and the versions of its fine solver, its coarse solvers and the scheme.
// A node iterates only for problems whose ID it advertises.
#pragma once

#include <parareal/model.h>

#include <algorithm>
#include <array>
#include <string>

#include "common/input_parts.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Indexed by pb::Isolation.
inline constexpr std::array<std::string_view, 2> kIsolationNames{"namespace", "none"};

// In the coarse version of a model that was loaded from files, precedes their digest.
inline constexpr const char* kFileDigestPrefix = "+files-";

// Empty if `model.version` covers the coarse solvers too.
std::string get_coarse_version(const PararealModel& model);

// Of `model` under this executable's scheme.
std::string get_model_id(const PararealModel& model);
std::string get_model_id(const pb::Problem& problem);

// Whether the model's growth bound and the exactness of its split are established, as those of the
// built-in model are in docs/internals/ocean-heat.md. Those of other models are probed at run time.
inline bool has_proved_model(const pb::Problem& problem) {
  return problem.model().name() == "ocean-heat";
}

// Whether an instance must be replaced after a failed call. ocean-heat caches the values that
// substitute for an invalid record of a split input, and so fails all later solves too.
inline bool keeps_solve_errors(const pb::Problem& problem) {
  return has_proved_model(problem) &&
         std::ranges::any_of(problem.model().inputs(), is_later_part, &pb::ModelInput::name);
}

// Whether a worker's `error_message` says that a file is missing, or differs from the job's. A
// worker that exits reports only text, so each such error ends with "submit the job again".
bool is_model_mismatch(std::string_view error_message);

bool has_model_name(const std::string& model_id, const std::string& name);

}  // namespace parareal
