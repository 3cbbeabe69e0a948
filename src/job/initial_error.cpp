#include "job/initial_error.h"

#include "scheme/certificate/disproof.h"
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
                    "the error of the initial state at step {} is unknown: it is no saved state of "
                    "a run with a known bound; expected inherited_error_bound in the norm of this "
                    "job, or 0 for an exact state",
                    problem.first_step_index());
}

bool lacks_inherited_error_bound(const pb::Job& job) {
  return !job.predecessor_run_id().empty() && !job.has_inherited_error_bound();
}

Result<void> check_inheritable_bound(const pb::Job& job, std::string_view failure_code,
                                     double error_bound) {
  const bool is_disproved = disproves_bound(failure_code, error_bound);
  if (!is_disproved && !lacks_inherited_error_bound(job)) return {};
  return make_error(
      ErrorCode::kConflict,
      "the error of the run's states is unknown, because {}; to take one as the exact initial "
      "state of a new chain, set new_chain = true in continue_from = {{ run, slice }}",
      is_disproved ? fmt::format("the failure {} disproves their bounds", failure_code)
                   : "it stored no inherited bound and its predecessor is deleted");
}

}  // namespace parareal
