// Solves a job on this host, with no artificial cost.
#pragma once

#include "cli/jobs/loaded_job.h"
#include "cli/results/result_output.h"

namespace parareal::cli {

// The plain serial fine solve. Hashing and writing overlap it. Returns the summary of
// ResultOutput::finish.
Result<nlohmann::json> solve_job_serially(LoadedJob job, const OutputOptions& options);

// Runs the scheme with the in-process executor, whose results equal a cluster's bit for bit. Writes
// each slice's end state. Returns the fields of a run's status, and its certificates as `slices`.
Result<nlohmann::json> solve_job_in_process(LoadedJob job, const OutputOptions& options);

}  // namespace parareal::cli
