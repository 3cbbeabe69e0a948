#include "scheme/selection/method.h"

#include <array>

namespace parareal {

std::string get_method_name(Method method) {
  constexpr std::array<const char*, kMethodCount> kNames = {
      "sequential",    "single-sweep", "multilevel", "windowed",
      "reduced-chain", "textbook",     "secant"};
  return kNames[static_cast<int>(method)];
}

Method get_method(const pb::Problem& problem) {
  const pb::SchemeParameters& scheme = problem.scheme();
  if (scheme.coarse_solver_index() < 0 || problem.tolerance() == 0) return Method::kSequential;
  if (scheme.has_single_sweep()) return Method::kSingleSweep;
  if (scheme.has_latency()) return Method::kReducedChain;
  if (scheme.has_secant()) return Method::kSecant;
  if (scheme.reuses_within_budget()) return Method::kMultilevel;
  return scheme.is_window_adaptive() || scheme.reuse_distance() > 0 ? Method::kWindowed
                                                                    : Method::kTextbook;
}

}  // namespace parareal
