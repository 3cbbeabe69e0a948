// The steps that a run of a bundled model repeats in a new process.
#pragma once

#include <optional>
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

// The outcome of a run in which the results of the two solves of the sample `task` show a
// difference. A scalar of the second is a result of find_process_dependence.
std::optional<pb::Failure> compare_sample_results(const pb::Problem& problem, const pb::Task& task,
                                                  const pb::TaskResult& first,
                                                  const pb::TaskResult& second);

}  // namespace parareal
