#include "protocol/runs/storage_estimate.h"

#include <algorithm>

namespace parareal {
namespace {

// Two copies each of the output and of the start state.
constexpr int64_t kSavedStateCountPerSlice = 4;
// In the links' logs and the solvers, while all slices of a latency run iterate at once.
constexpr int64_t kTransientStateCountPerSlice = 32;
constexpr int64_t kDiagnosticsCopyCount = 2;

}  // namespace

int64_t count_iterated_slices(const pb::Problem& problem) {
  if (problem.tolerance() == 0 || problem.scheme().coarse_solver_index() < 0) return 0;
  const int64_t count = std::ranges::count_if(problem.error_bounds().budgets(),
                                              [](double budget) { return budget > 0; });
  return count > 1 ? count : 0;
}

int64_t estimate_storage_bytes(const pb::Problem& problem) {
  int64_t state_count = kSavedStateCountPerSlice * problem.slice_count();
  if (problem.scheme().has_latency()) {
    state_count += kTransientStateCountPerSlice * count_iterated_slices(problem);
  }
  return state_count * problem.state_size_bytes() +
         kDiagnosticsCopyCount * problem.output_plan().size_bytes();
}

}  // namespace parareal
