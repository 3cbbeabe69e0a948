#include "job/job_conditions.h"

#include "scheme/model/state_description.h"
#include "scheme/output/output_plan.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The runs of a chain share periods and samples, so all follow the rules of the first.
Result<void> inherit_output_rules(pb::Job& job) {
  const pb::StateDescription& earlier = job.initial_state_description();
  if (!earlier.has_clock() || earlier.clock().has_exact_midpoints()) return {};
  job.mutable_state_description()->mutable_clock()->clear_has_exact_midpoints();
  return inherit_period_rules(earlier, *job.mutable_problem());
}

// The digest of the grid cannot show that such a coordinate has moved by whole cells.
Result<void> check_coordinate_evidence(const pb::Job& job) {
  const pb::StateDescription& earlier = job.initial_state_description();
  const auto& ranges = job.state_description().coordinate_ranges();
  if (!earlier.requires_coordinate_ranges() || earlier.grid_digest().empty() ||
      !earlier.coordinate_ranges().empty() || ranges.empty()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "release 0.5.0 recorded the grid coordinates of the initial state as float32, "
                    "which does not resolve the spacing {} of {}, and the model's files, keys or "
                    "inputs have changed; if its grid has not, set unverified = true in "
                    "continue_from",
                    ranges.begin()->min_spacing(), ranges.begin()->name());
}

// Even a sequential run propagates an inherited error with the model's growth bound.
void probe_inherited_bound(pb::Job& job) {
  if (job.inherited_error_bound() > 0 && job.problem().has_error_bounds() &&
      !has_proved_model(job.problem())) {
    job.mutable_problem()->mutable_scheme()->set_probes_growth_bound(true);
  }
}

}  // namespace

pb::StateDescription get_state_description(const pb::Job& job) {
  pb::StateDescription description =
      job.has_state_description() ? job.state_description() : describe_stored_state(job.problem());
  description.clear_fingerprint();
  if (const pb::CommandModel& model = job.problem().model().command(); !model.start_date().empty())
    description.set_calendar(model.calendar());
  for (const std::string& interval : list_year_zero_intervals(job.problem()))
    description.add_year_zero_intervals(interval);
  return description;
}

bool has_unverifiable_model(const pb::Job& job) {
  return !has_proved_model(job.problem()) && job.state_description().grid_digest().empty();
}

bool lacks_placeholder(const pb::Job& job) {
  return job.awaits_predecessor() && !has_proved_model(job.problem()) &&
         find_initial_state(job.problem()) == nullptr;
}

pb::Problem extend_to_step_zero(pb::Problem problem) {
  problem.set_step_count(problem.first_step_index() + problem.step_count());
  problem.clear_first_step_index();
  return problem;
}

Result<void> consume_job_conditions(pb::Job& job) {
  Result<void> checked = check_state_continuity(
      job.initial_state_description(),
      job.has_state_description() ? get_state_description(job) : job.state_description(),
      job.problem().first_step_index());
  if (checked) checked = check_coordinate_evidence(job);
  if (checked) checked = inherit_output_rules(job);
  job.clear_initial_state_description();
  probe_inherited_bound(job);
  return checked;
}

}  // namespace parareal
