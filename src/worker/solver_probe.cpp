#include "worker/solver_probe.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr int64_t kMaxProbeStepCount = 3;

Result<Digest> solve_first_steps(ModelInstance& model, const pb::Problem& problem) {
  std::vector<double> state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(state));
  const StepRange steps = get_step_range(problem, 0);
  RETURN_IF_ERROR(model.advance_fine_checked(state, steps.first_step_index,
                                             std::min(steps.step_count, kMaxProbeStepCount)));
  return compute_digest(state);
}

}  // namespace

Result<Digest> compute_probe_digest(ModelInstance& model, const pb::Problem& problem) {
  // The job has not yet been checked against the nodes' slots.
  if (std::cmp_greater(model.get_info().slots_per_solve, std::thread::hardware_concurrency())) {
    return make_error(ErrorCode::kResourceExhausted, "slots_per_solve={} exceeds this host's cores",
                      model.get_info().slots_per_solve);
  }
  Result<Digest> digest = solve_first_steps(model, problem);
  RETURN_IF_ERROR(digest);
  RETURN_IF_ERROR(check_probe_digest(model, problem, *digest));
  return digest;
}

Result<void> check_probe_digest(ModelInstance& model, const pb::Problem& problem,
                                const Digest& expected_digest) {
  if (expected_digest.empty()) return {};
  const Result<Digest> digest = solve_first_steps(model, problem);
  RETURN_IF_ERROR(digest);
  if (*digest == expected_digest) return {};
  return make_error(ErrorCode::kConflict,
                    "the first steps of model {} give other bits than when the job was submitted: "
                    "a program, library or data file has changed, or differs between the nodes; "
                    "restore it, or submit the job again",
                    problem.model().name());
}

}  // namespace parareal
