// Tests during a run that a bundled model gives equal bits in different processes.
//
// A few slices solve their first steps twice more, from their accepted start state: once in any
// worker, and then in a new one, on another node if one accepts it. That worker extends the test,
// as scheme/model/sample_repetition.h describes.
//
// Invariants:
// - A sampled slice is reported to the record only after both solves agree, so no run completes
//   without them.
// - They enter no certificate or message of the chain, which does not wait for them.
// - A difference fails the run and marks no node as faulty.
#pragma once

#include <optional>

#include "protocol/slices/slice_computation.h"

namespace parareal {

// Requires the sample's missing solves in the current pass of `computation`. Returns true if the
// slice has no sample, or if its solves agree.
bool confirm_repeated_sample(const pb::Problem& problem, const SliceLog& log,
                             SliceComputation& computation);

std::optional<pb::Failure> find_sample_failure(const pb::Problem& problem, const SliceLog& log,
                                               const SliceOutput& output);

}  // namespace parareal
