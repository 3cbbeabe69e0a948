// The steps that a run of a bundled model repeats in a new process.
#pragma once

#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// What makes a model's bits differ between processes.
inline constexpr const char* kProcessDependenceCauses =
    "a random seed, the clock, an address, thread timing, uninitialized memory or a timed plan "
    "such "
    "as FFTW_MEASURE";

// Returns the two solves of the slice's sample, or none. The second needs a new process.
std::vector<pb::Task> make_sample_tasks(const pb::Problem& problem,
                                        const pb::Certificate& certificate);

// The outcome of a run in which `task` gave two results.
pb::Failure make_sample_failure(const pb::Problem& problem, const pb::Task& task);

}  // namespace parareal
