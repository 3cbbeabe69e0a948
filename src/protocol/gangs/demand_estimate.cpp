#include "protocol/gangs/demand_estimate.h"

#include <algorithm>

namespace parareal {

void estimate_remaining_work(const pb::Problem& problem, const ChainProgress& progress,
                             pb::RunDemand& demand) {
  const pb::SchemeParameters& scheme = problem.scheme();
  const int slice_count = problem.slice_count();
  const int saved_count = std::min(progress.saved_count, slice_count);
  const int unsaved_count = slice_count - saved_count;
  if (scheme.has_latency() && progress.fine_end_index == 0) {
    demand.set_task_work(unsaved_count * scheme.predicted_work_ratio());
    demand.set_open_slice_count(unsaved_count);
    return;
  }
  const int head_index = std::max(progress.head_index, saved_count);
  const int sequential_count = std::max(progress.fine_end_index - head_index, 0);
  const int later_count = slice_count - head_index - sequential_count;
  const double chain_ratio = progress.coarse_solve_ratio > 0 ? progress.coarse_solve_ratio
                                                             : scheme.predicted_chain_ratio();
  const double task_ratio =
      std::max(scheme.predicted_work_ratio() - scheme.predicted_chain_ratio(), 0.0);
  // The last slice has no coarse solve, and that of the head has begun.
  demand.set_gang_work(sequential_count + std::max(later_count - 2, 0) * chain_ratio);
  demand.set_task_work((sequential_count > 0 ? later_count : unsaved_count) * task_ratio);
  demand.set_open_slice_count(
      sequential_count > 0 || task_ratio == 0 ? 0 : head_index + 1 - saved_count);
}

}  // namespace parareal
