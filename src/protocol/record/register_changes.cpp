#include "protocol/record/register_changes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <climits>

#include "protocol/core/hashing.h"
#include "protocol/membership/catalog.h"
#include "protocol/membership/run_control.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/job_identity.h"
#include "protocol/record/thinning_decision.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

Result<void> check_register_state(const pb::Register& value, const pb::ClientRequest& request) {
  return check_expected_state(value.summary().run_id(),
                              get_state_name(value.summary(), make_index_entry(value.definition())),
                              request);
}

}  // namespace

bool set_outcome(pb::Register& value, pb::RunState state, int64_t wall_time_ms,
                 const pb::Failure& failure) {
  if (value.summary().state() != pb::RUN_STATE_RUNNING) return false;
  value.mutable_summary()->set_state(state);
  value.mutable_summary()->clear_awaits_start();
  value.mutable_summary()->clear_awaits_resume();
  value.set_finished_at_ms(std::max(wall_time_ms, value.definition().submitted_at_ms()));
  if (state == pb::RUN_STATE_FAILED) *value.mutable_failure() = failure;
  value.mutable_summary()->clear_final_saved_count();
  value.set_awaits_final_saved_count(state != pb::RUN_STATE_COMPLETE);
  return true;
}

bool needs_final_saved_count(const pb::Register& value) {
  return value.awaits_final_saved_count() && value.summary().state() != pb::RUN_STATE_RUNNING &&
         !value.summary().is_deleted();
}

bool set_final_saved_count(pb::Register& value, int saved_count) {
  if (!needs_final_saved_count(value)) return false;
  value.clear_awaits_final_saved_count();
  value.mutable_summary()->set_final_saved_count(saved_count);
  // A retry starts with its source's count. The repair recomputes the states that this keeps.
  value.mutable_summary()->set_thinned_slice_count(
      std::min(value.summary().thinned_slice_count(),
               get_max_thinned_slice_count(value, saved_count, INT_MAX)));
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
  const bool checks_model_arrays = job.problem().scheme().checks_model_arrays();
  *job.mutable_problem() = request.problem();
  // A run that release 0.5.0 queued starts without the checks, as it would have.
  if (!checks_model_arrays && job.problem().has_scheme())
    job.mutable_problem()->mutable_scheme()->clear_checks_model_arrays();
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

bool apply_delivery_report(pb::Register& value, const pb::ClientRequest::ReportDelivery& report,
                           int64_t wall_time_ms) {
  const pb::RunSummary& summary = value.summary();
  if (summary.is_deleted() || !summary.awaits_delivery() ||
      report.submitted_at_ms() != value.definition().submitted_at_ms()) {
    return false;
  }
  if (report.oversized_blob_size_bytes() > summary.delivery_blob_size_bytes()) {
    value.mutable_summary()->set_delivery_blob_size_bytes(report.oversized_blob_size_bytes());
    return true;
  }
  if (!report.is_confirmed() || summary.state() == pb::RUN_STATE_RUNNING) {
    if (report.progress().slice_count() <= value.delivered_prefix().slice_count()) return false;
    *value.mutable_delivered_prefix() = report.progress();
    value.mutable_delivered_prefix()->clear_error();
    return true;
  }
  value.clear_delivered_prefix();
  value.mutable_summary()->clear_awaits_delivery();
  *value.mutable_delivery() = report.progress();
  value.mutable_delivery()->set_confirmed_at_ms(
      std::max<int64_t>({wall_time_ms, value.finished_at_ms(), 1}));
  return true;
}

bool has_short_delivery(const pb::Register& value, int saved_count) {
  return value.has_delivery() && value.delivery().slice_count() < saved_count;
}

bool reopen_delivery(pb::Register& value, int saved_count) {
  if (!has_short_delivery(value, saved_count)) return false;
  *value.mutable_delivered_prefix() = value.delivery();
  value.mutable_delivered_prefix()->clear_confirmed_at_ms();
  value.clear_delivery();
  value.mutable_summary()->set_awaits_delivery(true);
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
  merged.set_sampled_step_s(control.sampled_step_s());
  return control.version() > change.version() &&
         merged.SerializeAsString() == control.SerializeAsString();
}

bool set_deleted(pb::Register& value, int64_t wall_time_ms) {
  if (value.summary().is_deleted()) return false;
  set_outcome(value, pb::RUN_STATE_CANCELLED, wall_time_ms);
  value.mutable_summary()->set_is_deleted(true);
  value.mutable_summary()->set_disproving_failure_code(get_disproving_failure_code(value));
  if (const pb::RetrySource& source = value.definition().job().retry_source();
      source.reused_slice_count() > 0 && value.summary().state() != pb::RUN_STATE_COMPLETE) {
    value.mutable_summary()->set_deleted_retry_source_id(source.run_id());
  }
  const pb::DataSet& data_set = value.definition().data_set();
  value.mutable_summary()->set_deleted_import_id(data_set.has_access_token()
                                                     ? compute_import_id(data_set.access_token())
                                                     : data_set.import_id());
  return true;
}

bool apply_run_request(pb::Register& value, const pb::ClientRequest& request,
                       int64_t wall_time_ms) {
  if (!check_register_state(value, request)) return false;
  if (request.has_cancel_run()) return set_outcome(value, pb::RUN_STATE_CANCELLED, wall_time_ms);
  if (request.has_delete_run()) return set_deleted(value, wall_time_ms);
  return request.has_update_run() && update_control(value, request.update_run().control());
}

Result<void> check_run_request(const pb::Register& value, const pb::ClientRequest& request) {
  const pb::RunSummary& summary = value.summary();
  const pb::RunControl& change = request.update_run().control();
  // An earlier attempt of the request may have changed the state.
  const bool is_satisfied = request.has_cancel_run()   ? !is_active(summary)
                            : request.has_update_run() ? has_control_values(value, change)
                                                       : !request.has_delete_run();
  if (is_satisfied) return {};
  RETURN_IF_ERROR(check_register_state(value, request));
  if (!request.has_update_run()) {
    return make_error(ErrorCode::kUnavailable, "run_id={} has changed during the request",
                      summary.run_id());
  }
  return make_error(ErrorCode::kConflict,
                    "run_id={} has control_version={}, but the request expects {}; read the run "
                    "and repeat the change if it is still needed",
                    summary.run_id(), summary.control().version(), change.version());
}

Result<void> check_expected_state(const std::string& run_id, std::string_view state_name,
                                  const pb::ClientRequest& request) {
  pb::RunFilter filter;
  *filter.mutable_states() = request.has_cancel_run()   ? request.cancel_run().expected_states()
                             : request.has_delete_run() ? request.delete_run().expected_states()
                                                        : request.update_run().expected_states();
  if (matches_state(filter, state_name)) return {};
  return make_error(ErrorCode::kConflict,
                    "run_id={} is left unchanged, since its state is now {}; expected {}", run_id,
                    state_name, fmt::join(filter.states(), " or "));
}

uint64_t compute_import_id(const pb::AccessToken& token) {
  return compute_hash(token.secret_digest());
}

}  // namespace parareal
