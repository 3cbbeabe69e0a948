// What clients are told about the scheme of a complete problem.
#pragma once

#include <string>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

struct SolverDescription {
  std::string role;  // "chain", "relaxation", "middle" or "fine".
  std::string name;
};

// The solvers with which the run starts.
std::vector<SolverDescription> describe_solvers(const pb::Problem& problem);

// Why the job has its method, in words.
std::string describe_reason(const pb::Problem& problem);

// What the client is told at submission, such as that the run will take serial time, and why.
std::vector<std::string> get_problem_warnings(const pb::Problem& problem);

}  // namespace parareal
