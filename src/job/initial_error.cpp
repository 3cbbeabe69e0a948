#include "job/initial_error.h"

#include <algorithm>

#include "scheme/model/model_instance.h"

namespace parareal {

Result<void> require_inherited_error_bound(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  const bool has_given_state = std::ranges::count(problem.model().inputs(), kInitialStateInputName,
                                                  &pb::ModelInput::name) > 0;
  if (job.has_inherited_error_bound() || problem.first_step_index() == 0 || !has_given_state)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the error of the initial state at step {} is unknown: it is neither from a "
                    "complete run nor an unchanged file that --raw wrote for that step; expected "
                    "inherited_error_bound, with the error_bound of the run that computed the "
                    "state, or 0 for an exact state",
                    problem.first_step_index());
}

}  // namespace parareal
