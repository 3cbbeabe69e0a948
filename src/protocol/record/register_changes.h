// The transitions of a run's register. Each returns whether it changed `value`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/state.pb.h"

namespace parareal {

// A run has one outcome, so this changes only a running one.
bool set_outcome(pb::Register& value, pb::RunState state, int64_t wall_time_ms,
                 const pb::Failure& failure = {});
// Whether the run has ended, but a holder may still add slices. No client sees it in that state.
bool needs_final_saved_count(const pb::Register& value);
// `saved_count` is of a majority that knew the outcome, and so covers every count reported before.
bool set_final_saved_count(pb::Register& value, int saved_count);

// Takes a run out of the queue, unless it is held.
bool start_run(pb::Register& value);

// Changes only a run that awaits its predecessor, so the first of several requests wins.
bool dequeue_run(pb::Register& value, const pb::ClientRequest::DequeueRun& request,
                 int64_t wall_time_ms);

// Changes only a run without a bundle, so a run never has two.
bool attach_bundle(pb::Register& value, const pb::ModelBundle& bundle);

// Changes only a run that awaits its delivery, and confirms only that of an ended one.
bool apply_delivery_report(pb::Register& value, const pb::ClientRequest::ReportDelivery& report,
                           int64_t wall_time_ms);
// An ended run can gain slices in a recovery, or if it has no final_saved_count.
bool has_short_delivery(const pb::Register& value, int saved_count);
bool reopen_delivery(pb::Register& value, int saved_count);

// Whether the job has no deliver_to, or its store has confirmed every slice.
bool is_delivery_satisfied(const pb::Register& value);

// Changes only a control that has the version of `change`, and increments that even if no value
// differs. A delayed request therefore cannot undo a later one.
bool update_control(pb::Register& value, const pb::RunControl& change);

// Whether `change`, or later ones, have set each of its present fields to its value.
bool has_control_values(const pb::Register& value, const pb::RunControl& change);

bool set_deleted(pb::Register& value, int64_t wall_time_ms);

// Applies a request with cancel_run, delete_run or update_run, if the run has an expected state.
bool apply_run_request(pb::Register& value, const pb::ClientRequest& request, int64_t wall_time_ms);

// `value` is decided and not deleted, and apply_run_request would not change it. Fails with
// kConflict if the run does not have the outcome for which `request` asks.
Result<void> check_run_request(const pb::Register& value, const pb::ClientRequest& request);

// Fails with kConflict if `request` has expected_states, and `state_name` matches none of them.
Result<void> check_expected_state(const std::string& run_id, std::string_view state_name,
                                  const pb::ClientRequest& request);

// Equal for all Open requests with the token's secret.
uint64_t compute_import_id(const pb::AccessToken& token);

}  // namespace parareal
