#include "job/job_conditions.h"

#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

Result<void> check_job_conditions(const pb::Job& job) {
  if (const std::string model_id = get_model_id(job.problem());
      !job.expected_model_id().empty() && job.expected_model_id() != model_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the job was prepared with expected_model_id={}, but would be solved with "
                      "{}; expected the same model files on the client and the nodes",
                      job.expected_model_id(), model_id);
  }
  return check_state_continuity(job.initial_state_description(), job.state_description(),
                                job.problem().first_step_index());
}

}  // namespace

pb::StateDescription get_state_description(const pb::Job& job) {
  return job.has_state_description() ? job.state_description()
                                     : describe_stored_state(job.problem());
}

Result<void> consume_job_conditions(pb::Job& job) {
  Result<void> checked = check_job_conditions(job);
  job.clear_expected_model_id();
  job.clear_initial_state_description();
  return checked;
}

}  // namespace parareal
