#include "protocol/gangs/demand_estimate.h"

#include <algorithm>
#include <cmath>

#include "protocol/core/task_properties.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The most segments that can be open. A window grows by at most one for each accepted segment.
int compute_max_window_width(const pb::Problem& problem, int saved_count) {
  const pb::SchemeParameters& scheme = problem.scheme();
  if (scheme.coarse_solver_index() < 0) return 1;
  return std::max(1, std::min(scheme.max_window(),
                              scheme.initial_window() + find_segment_index(problem, saved_count)));
}

}  // namespace

void estimate_remaining_work(const pb::Job& job, const ChainProgress& progress,
                             pb::SlotDemand& demand) {
  const pb::Problem& problem = job.problem();
  const pb::SchemeParameters& scheme = problem.scheme();
  const int slice_count = problem.slice_count();
  const int saved_count = std::min(progress.saved_count, slice_count);
  const int unsaved_count = slice_count - saved_count;
  demand.set_saved_count(saved_count);
  demand.set_slots_per_solve(problem.slots_per_solve());
  demand.set_is_chain_unsplit(!has_split_chain(job));
  if (scheme.has_latency() && progress.fine_end_index == 0) {
    demand.set_task_work(unsaved_count * scheme.predicted_work_ratio());
    demand.set_open_task_count(unsaved_count);
    return;
  }
  const int head_index = std::max(progress.head_index, saved_count);
  const int sequential_count = std::max(progress.fine_end_index - head_index, 0);
  const int later_count = slice_count - head_index - sequential_count;
  // The time of a command model's solve already includes its checks.
  const double chain_ratio = has_command_model(problem)        ? 1
                             : progress.coarse_solve_ratio > 0 ? progress.coarse_solve_ratio
                                                               : scheme.predicted_chain_ratio();
  const double task_ratio =
      std::max(scheme.predicted_work_ratio() - scheme.predicted_chain_ratio(), 0.0);
  // The last segment has no coarse solve.
  const int last_count = slice_count - get_segment(problem, slice_count - 1).begin_index;
  demand.set_gang_work(sequential_count + std::max(later_count - last_count, 0) * chain_ratio);
  demand.set_task_work((sequential_count > 0 ? later_count : unsaved_count) * task_ratio);
  int open_count = count_segments(problem, saved_count, head_index + 1);
  // The leader does not see an unsplit chain, which keeps about this many solves busy.
  if (demand.is_chain_unsplit()) {
    open_count =
        static_cast<int>(std::min<double>(count_segments(problem, saved_count, slice_count),
                                          std::ceil(2 * task_ratio / std::max(chain_ratio, 1e-6))));
    open_count = std::min(open_count, compute_max_window_width(problem, saved_count));
  }
  demand.set_open_task_count(sequential_count > 0 || task_ratio == 0 ? 0 : open_count);
}

}  // namespace parareal
