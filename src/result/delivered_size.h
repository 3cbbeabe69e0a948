#pragma once

#include "protocol/job.pb.h"

namespace parareal {

// The bytes of the records that the complete run of a validated job has in its store, before any
// compression. 0 without deliver_to.
int64_t estimate_delivered_bytes(const pb::Job& job);

}  // namespace parareal
