// The methods by which a run finds its slices' start states.
#pragma once

#include <string>

#include "scheme/scheme.pb.h"

namespace parareal {

enum class Method {
  kSequential,
  kSingleSweep,
  kMultilevel,
  kWindowed,
  kReducedChain,
  kTextbook,
  kSecant
};
inline constexpr int kMethodCount = 7;

// The value of the job key scheme.method.
std::string get_method_name(Method method);

// `problem` is complete, and may be of an earlier scheme version.
Method get_method(const pb::Problem& problem);

}  // namespace parareal
