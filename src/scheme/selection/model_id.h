// A model ID names a model and the versions of its fine solver, its coarse solvers and the scheme.
// A node iterates only for problems whose ID it advertises, or whose bundle runtime it advertises.
#pragma once

#include <parareal/model.h>

#include <algorithm>
#include <array>
#include <string>

#include "common/input_parts.h"
#include "scheme/scheme.pb.h"

namespace parareal {

inline constexpr const char* kBuiltInModelName = "ocean-heat";

// Indexed by pb::Isolation.
inline constexpr std::array<std::string_view, 2> kIsolationNames{"namespace", "none"};

// In the coarse version of a plug-in without a bundle, precedes the digest of its files.
inline constexpr const char* kFileDigestPrefix = "+files-";

// Empty if `model.version` covers the coarse solvers too.
std::string get_coarse_version(const PararealModel& model);
// The result of get_coarse_version for the model that completed `problem`.
std::string get_declared_coarse_version(const pb::Problem& problem);

// Of `model` under this executable's scheme.
std::string get_model_id(const PararealModel& model);
std::string get_model_id(const pb::Problem& problem);

// What a node must accept to solve a problem with a bundle: its origin, isolation and scheme.
std::string get_bundle_runtime(const pb::Problem& problem);
// Returns the get_bundle_runtime of the problem with `model_id`; empty if that has no bundle.
std::string_view extract_bundle_runtime(std::string_view model_id);
// Whether `runtime` is that of code which a client has sent, and no operator has registered.
bool is_uploaded_runtime(std::string_view runtime);

// Whether the model's growth bound and the exactness of its split are established, as those of the
// built-in model are in docs/internals/ocean-heat.md. Those of other models are probed at run time.
inline bool has_proved_model(const pb::Problem& problem) {
  return problem.model().name() == kBuiltInModelName;
}

// Whether the model is an executable whose states and diagnostics are archives of any size.
inline bool has_command_model(const pb::Problem& problem) { return problem.model().has_command(); }

// Whether an earlier release stored the problem's plug-in by name, and no bundle is attached yet.
inline bool lacks_bundle(const pb::Problem& problem) {
  return !has_proved_model(problem) && !problem.model().has_bundle();
}

// Whether the problem was submitted with its bundle.
inline bool has_own_bundle(const pb::Problem& problem) {
  return problem.model().has_bundle() && !problem.model().bundle().is_attached();
}

// Whether an instance must be replaced after a failed call. ocean-heat caches the values that
// substitute for an invalid record of a split input, and so fails all later solves too.
inline bool keeps_solve_errors(const pb::Problem& problem) {
  return has_proved_model(problem) &&
         std::ranges::any_of(problem.model().inputs(), [](const pb::ModelInput& input) {
           return input.is_series() || is_later_part(input.name());
         });
}

bool has_model_name(const std::string& model_id, const std::string& name);

}  // namespace parareal
