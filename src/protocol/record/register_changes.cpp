#include "protocol/record/register_changes.h"

#include <algorithm>

#include "protocol/membership/catalog.h"
#include "protocol/membership/run_control.h"
#include "protocol/record/job_identity.h"
#include "scheme/selection/model_id.h"

namespace parareal {

bool set_outcome(pb::Register& value, pb::RunState state, int64_t wall_time_ms,
                 const pb::Failure& failure) {
  if (value.summary().state() != pb::RUN_STATE_RUNNING) return false;
  value.mutable_summary()->set_state(state);
  value.mutable_summary()->clear_awaits_start();
  value.mutable_summary()->clear_awaits_resume();
  value.set_finished_at_ms(std::max(wall_time_ms, value.definition().submitted_at_ms()));
  if (state == pb::RUN_STATE_FAILED) *value.mutable_failure() = failure;
  return true;
}

bool start_run(pb::Register& value) {
  if (!awaits_queue(value.summary()) || is_held(value.summary())) return false;
  value.mutable_summary()->clear_awaits_start();
  value.mutable_summary()->clear_awaits_resume();
  return true;
}

bool dequeue_run(pb::Register& value, const pb::ClientRequest::DequeueRun& request,
                 int64_t wall_time_ms) {
  pb::Job& job = *value.mutable_definition()->mutable_job();
  if (value.summary().state() != pb::RUN_STATE_RUNNING || !job.awaits_predecessor()) return false;
  if (request.has_failure()) {
    return set_outcome(value, pb::RUN_STATE_FAILED, wall_time_ms, request.failure());
  }
  if (request.problem().slice_count() != job.problem().slice_count() ||
      request.problem().step_count() != job.problem().step_count()) {
    return false;
  }
  job.set_replaced_state_digest(get_initial_state_digest(job.problem()));
  *job.mutable_problem() = request.problem();
  if (request.has_state_description())
    *job.mutable_state_description() = request.state_description();
  if (request.has_model_description())
    *job.mutable_model_description() = request.model_description();
  job.clear_awaits_predecessor();
  if (job.has_predecessor_perturbation()) job.set_has_other_initial_state(true);
  if (job.has_inherited_error_bound()) {
    job.set_inherited_error_bound(request.inherited_error_bound());
    job.set_predecessor_error_bound(request.predecessor_error_bound());
  }
  return true;
}

bool attach_bundle(pb::Register& value, const pb::ModelBundle& bundle) {
  pb::Problem& problem = *value.mutable_definition()->mutable_job()->mutable_problem();
  // Without is_attached, the bundle would change the definition's hash, which erases its slices.
  if (value.summary().is_deleted() || !lacks_bundle(problem) || !bundle.is_attached()) return false;
  *problem.mutable_model()->mutable_bundle() = bundle;
  return true;
}

bool confirm_delivery(pb::Register& value, const pb::ClientRequest::ReportDelivery& report,
                      int64_t wall_time_ms) {
  const pb::RunSummary& summary = value.summary();
  if (summary.is_deleted() || !summary.awaits_delivery() ||
      summary.state() == pb::RUN_STATE_RUNNING ||
      report.submitted_at_ms() != value.definition().submitted_at_ms()) {
    return false;
  }
  value.mutable_summary()->clear_awaits_delivery();
  *value.mutable_delivery() = report.progress();
  value.mutable_delivery()->set_confirmed_at_ms(
      std::max<int64_t>({wall_time_ms, value.finished_at_ms(), 1}));
  return true;
}

bool is_delivery_satisfied(const pb::Register& value) {
  const pb::Job& job = value.definition().job();
  return job.deliver_to().empty() || value.delivery().slice_count() == job.problem().slice_count();
}

bool update_control(pb::Register& value, const pb::RunControl& change) {
  if (value.summary().is_deleted() || value.summary().control().version() != change.version())
    return false;
  pb::RunControl& control = *value.mutable_summary()->mutable_control();
  control.MergeFrom(change);
  control.set_version(change.version() + 1);
  // The queue gives its slots to other runs, so its release must not exceed the limit of started
  // runs.
  if (is_held(value.summary()) && !value.summary().awaits_start())
    value.mutable_summary()->set_awaits_resume(true);
  return true;
}

bool has_control_values(const pb::Register& value, const pb::RunControl& change) {
  const pb::RunControl& control = value.summary().control();
  pb::RunControl merged = control;
  merged.MergeFrom(change);
  merged.set_version(control.version());
  // A repeated request has its own forecast.
  if (control.has_is_deadline_infeasible())
    merged.set_is_deadline_infeasible(control.is_deadline_infeasible());
  return control.version() > change.version() &&
         merged.SerializeAsString() == control.SerializeAsString();
}

bool set_deleted(pb::Register& value, int64_t wall_time_ms) {
  if (value.summary().is_deleted()) return false;
  set_outcome(value, pb::RUN_STATE_CANCELLED, wall_time_ms);
  value.mutable_summary()->set_is_deleted(true);
  return true;
}

}  // namespace parareal
