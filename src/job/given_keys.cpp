#include "job/given_keys.h"

#include <algorithm>

#include "scheme/model/model_instance.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

void copy_defaultable_keys(const pb::Problem& source, pb::Problem& target) {
  *target.mutable_model()->mutable_parameters() = source.model().parameters();
  *target.mutable_model()->mutable_optional_keys() = source.model().optional_keys();
  target.set_slots_per_solve(source.slots_per_solve());
  if (source.has_output_request()) *target.mutable_output_request() = source.output_request();
}

}  // namespace

void record_given_keys(pb::Job& job) {
  if (job.awaits_predecessor() && !has_proved_model(job.problem()) &&
      !has_command_model(job.problem())) {
    copy_defaultable_keys(job.problem(), *job.mutable_given_keys());
  }
}

void revert_to_given_keys(pb::Job& job) {
  if (job.awaits_predecessor() && job.has_given_keys())
    copy_defaultable_keys(job.given_keys(), *job.mutable_problem());
}

void inherit_model_keys(const pb::Problem& earlier, pb::Problem& problem) {
  if (problem.slots_per_solve() == 0) problem.set_slots_per_solve(earlier.slots_per_solve());
  pb::ModelSpecification& model = *problem.mutable_model();
  for (const pb::ModelParameter& parameter : earlier.model().parameters()) {
    if (parameter.key() == kDataFilesDigestKey ||
        std::ranges::count(model.parameters(), parameter.key(), &pb::ModelParameter::key) > 0) {
      continue;
    }
    *model.add_parameters() = parameter;
    model.add_optional_keys(parameter.key());
  }
}

}  // namespace parareal
