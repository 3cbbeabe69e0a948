// Validation, identity and time partition of a Problem.
#pragma once

#include <cstdint>

#include "common/digest.h"
#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

struct StepRange {
  int64_t first_step_index;
  int64_t step_count;
};

StepRange get_step_range(const pb::Problem& problem, int slice_index);
int64_t get_end_step_index(const pb::Problem& problem, int slice_index);

// The last slice that starts at or before `step_index`, which lies within the run's steps.
int find_slice_index(const pb::Problem& problem, int64_t step_index);

// Checks what needs no model: steps, slices, tolerance, schedule and the shapes of the inputs.
Result<void> validate_problem(const pb::Problem& problem);
// A continuation starts with a restart, so its first step must be a multiple of step_multiple.
// validate_problem checks that once the problem has its initial state.
Result<void> validate_continued_step(const pb::Problem& problem);

// The limit for the input's values. That of a model's state may be lower.
int64_t get_max_size_bytes(const pb::ModelInput& input);

// The only list of the job keys that a Problem stores, but that its digest does not cover.
void copy_unhashed_keys(const pb::Problem& source, pb::Problem& target);

// The bytes that compute_problem_digest hashes. They lack the keys of copy_unhashed_keys, the
// scheme's reason, and all of the bundle but its digest.
std::string serialize_canonical_problem(const pb::Problem& problem);

// The identity of a complete problem's result.
Digest compute_problem_digest(const pb::Problem& problem);

}  // namespace parareal
