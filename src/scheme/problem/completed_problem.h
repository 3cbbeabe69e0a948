#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// What a worker derives from a submitted problem.
struct CompletedProblem {
  pb::Problem problem;
  pb::StateDescription state_description{};
  std::vector<std::string> omitted_defaults{};  // See ParameterReader::list_omitted_defaults.
  // Unless empty, the refusal of a job that does not inherit its currents from its predecessor.
  std::string divergence_error{};
  std::optional<pb::ModelDescription> model_description{};  // Of a plug-in.
};

}  // namespace parareal
