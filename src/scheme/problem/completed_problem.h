#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

// What a worker derives from a submitted problem.
struct CompletedProblem {
  pb::Problem problem;
  pb::StateDescription state_description{};
};

}  // namespace parareal
