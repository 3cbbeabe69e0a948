// The transitions of a run's register. Each returns whether it changed `value`.
#pragma once

#include <cstdint>

#include "protocol/state.pb.h"

namespace parareal {

// A run has one outcome, so this changes only a running one.
bool set_outcome(pb::Register& value, pb::RunState state, int64_t wall_time_ms,
                 const pb::Failure& failure = {});

// Takes a run out of the queue, unless it is held.
bool start_run(pb::Register& value);

// Changes only a run that awaits its predecessor, so the first of several requests wins.
bool dequeue_run(pb::Register& value, const pb::ClientRequest::DequeueRun& request,
                 int64_t wall_time_ms);

// Changes only a run without a bundle, so a run never has two.
bool attach_bundle(pb::Register& value, const pb::ModelBundle& bundle);

// Changes only an ended run that awaits its delivery.
bool confirm_delivery(pb::Register& value, const pb::ClientRequest::ReportDelivery& report,
                      int64_t wall_time_ms);

// Whether the job has no deliver_to, or its store has confirmed every slice.
bool is_delivery_satisfied(const pb::Register& value);

// Changes only a control that has the version of `change`, and increments that even if no value
// differs. A delayed request therefore cannot undo a later one.
bool update_control(pb::Register& value, const pb::RunControl& change);

// Whether `change`, or later ones, have set each of its present fields to its value.
bool has_control_values(const pb::Register& value, const pb::RunControl& change);

bool set_deleted(pb::Register& value, int64_t wall_time_ms);

}  // namespace parareal
