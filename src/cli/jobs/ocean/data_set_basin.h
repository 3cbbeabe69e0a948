// Compares the basin for which each data set was converted with that of the job that names it. A
// data set holds the grid, bathymetry and initial temperature of its import, and its report holds
// the keys.
#pragma once

#include "cli/jobs/input_cache.h"

namespace parareal::cli {

// `inputs` are the job's data sets, merged with its files. `continued_run` may be null. Fails
// unless the files of the data sets would give the job the same inputs without a further key.
Result<void> check_data_set_basins(const ConvertedInputs& inputs, const LoadedJob* continued_run,
                                   InputCache& cache);

}  // namespace parareal::cli
