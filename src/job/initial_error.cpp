#include "job/initial_error.h"

#include "scheme/model/state_description.h"

namespace parareal {

Result<void> require_inherited_error_bound(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  const bool has_computed_state =
      find_initial_state(problem) != nullptr &&
      (problem.first_step_index() > 0 || job.has_initial_state_description());
  if (job.has_inherited_error_bound() || (!has_computed_state && job.predecessor_run_id().empty()))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the error of the initial state at step {} is unknown: it is neither a saved "
                    "state of a run with a known bound nor an unchanged file that --raw wrote for "
                    "that step; expected inherited_error_bound: 0 for an exact state, or the "
                    "error_bound of the run that computed it. If either job has [tolerances], "
                    "multiply that by the largest ratio of a variable's error_scale in that run to "
                    "its scale in this job",
                    problem.first_step_index());
}

bool lacks_inherited_error_bound(const pb::Job& job) {
  return !job.predecessor_run_id().empty() && !job.has_inherited_error_bound();
}

}  // namespace parareal
