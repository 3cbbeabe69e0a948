// A model ID names a model and the versions of its fine solver, its coarse solvers and the scheme.
// A node iterates only for problems whose ID it advertises.
#pragma once

#include <parareal/model.h>

#include <string>

#include "scheme/scheme.pb.h"

namespace parareal {

// Empty if `model.version` covers the coarse solvers too.
std::string get_coarse_version(const PararealModel& model);

// Of `model` under this executable's scheme.
std::string get_model_id(const PararealModel& model);
std::string get_model_id(const pb::Problem& problem);

bool has_model_name(const std::string& model_id, const std::string& name);

}  // namespace parareal
