// Stores the series of jobs with plain paths, where their records' holders cannot.
#pragma once

#include <span>

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Whether the job has series in no data set, and either exceeds the limits of a job's own parts or
// also uses a data set.
bool needs_temporary_data_set(const LoadedJob& job);

// Imports each such series once, and updates the data_set_ids of `jobs`. Returns the new IDs.
Result<std::vector<std::string>> import_temporary_data_sets(ClusterClient& client,
                                                            std::span<LoadedJob> jobs);

// Deletes those that no run needs, as after a repeated submission. They would otherwise expire.
void delete_unused_data_sets(ClusterClient& client, const std::vector<std::string>& data_set_ids);

}  // namespace parareal::cli
