// The job key `duration`, which only the model's clock turns into steps.
#pragma once

#include "job/json_reader.h"
#include "protocol/job.pb.h"

namespace parareal {

// Reads `steps` or `duration`.
void read_step_count(JsonReader& reader, pb::Job& job);
// To the least that the problem's slices allow.
void set_provisional_step_count(pb::Problem& problem);

// Returns a job with the clock of `job`, and without the keys that depend on its step count.
pb::Job make_clock_job(pb::Job job);

// Replaces the job's duration by the steps up to the first one that reaches its end. `clock` is in
// the state description of the complete make_clock_job(job).
Result<void> apply_duration(const pb::OutputClock& clock, pb::Job& job);

}  // namespace parareal
