// What a client is told about a run.
#pragma once

#include "protocol/record/record_state.h"

namespace parareal {

// Describes the register and the first `saved_count` slices of `state`, without the activity.
pb::RunStatus make_run_status(const Membership& membership, const RecordState& state,
                              int saved_count, const pb::ClientRequest::GetRun& request);

// `report` is shown until the register has the confirmed delivery.
void describe_delivery(const Membership& membership, const pb::Register& value,
                       const pb::DeliveryProgress& report, pb::RunStatus& status);

// Sets the fields about the holders of the record of a run, data set or token.
void describe_holders(const Membership& membership, const pb::RunSummary& summary,
                      pb::RunStatus& status);

}  // namespace parareal
