#include "protocol/record/job_identity.h"

#include <set>
#include <string>

namespace parareal {
namespace {

std::string serialize_submitted_fields(const pb::Job& job,
                                       const std::set<std::string>& ignored_keys) {
  const pb::Problem& original = job.problem();
  pb::Job copy = job;
  pb::Problem& problem = *copy.mutable_problem();
  problem.Clear();
  problem.set_first_step_index(original.first_step_index());
  problem.set_step_count(original.step_count());
  problem.set_slice_count(original.slice_count());
  problem.set_tolerance(original.tolerance());
  problem.set_schedule(original.schedule());
  *problem.mutable_scheme_options() = original.scheme_options();
  pb::ModelSpecification& model = *problem.mutable_model();
  model.set_name(original.model().name());
  *model.mutable_inputs() = original.model().inputs();
  for (const pb::ModelParameter& parameter : original.model().parameters()) {
    if (!ignored_keys.contains(parameter.key())) *model.add_parameters() = parameter;
  }
  return copy.SerializeAsString();
}

}  // namespace

bool is_same_job(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job) {
  std::set<std::string> added_keys(submission.defaulted_parameter_keys().begin(),
                                   submission.defaulted_parameter_keys().end());
  for (const pb::ModelParameter& parameter : stored_job.problem().model().parameters()) {
    added_keys.erase(parameter.key());
  }
  return serialize_submitted_fields(submission.job(), added_keys) ==
         serialize_submitted_fields(stored_job, {});
}

}  // namespace parareal
