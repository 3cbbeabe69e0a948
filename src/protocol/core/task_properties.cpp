#include "protocol/core/task_properties.h"

#include <algorithm>

#include "common/large_blob.h"
#include "scheme/selection/method.h"
#include "scheme/selection/model_id.h"

namespace parareal {

int get_max_split_count(const pb::Job& job, pb::TaskKind kind, int solver_index) {
  const pb::Problem& problem = job.problem();
  const bool can_split = kind == pb::TASK_KIND_FINE ||
                         (kind == pb::TASK_KIND_COARSE &&
                          std::ranges::count(problem.split_solver_indexes(), solver_index) > 0);
  const int count = can_split ? std::max<int>(problem.max_tile_count(), 1) : 1;
  return job.max_gang_size() > 0 ? std::min<int>(count, job.max_gang_size()) : count;
}

bool is_resident(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  return (problem.slots_per_solve() > 1 || has_command_model(problem) ||
          is_large_blob(problem.state_size_bytes())) &&
         get_method(problem) == Method::kSequential &&
         get_max_split_count(job, pb::TASK_KIND_FINE, 0) == 1;
}

bool has_split_chain(const pb::Job& job) {
  const pb::SchemeParameters& scheme = job.problem().scheme();
  const int solver_index = scheme.coarse_solver_index();
  return !scheme.has_latency() && !scheme.has_secant() &&
         get_max_split_count(job, solver_index < 0 ? pb::TASK_KIND_FINE : pb::TASK_KIND_COARSE,
                             solver_index) > 1;
}

}  // namespace parareal
