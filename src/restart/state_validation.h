// Checks of a restart file. A model can blow up or stop early, and still report success.
#pragma once

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Fails with kModelFailure if the file is truncated, if it is NetCDF or has a type and a value is
// not finite, or if the last value of a NetCDF variable differs from its entry in
// `expected_values`. NaN is accepted in a variable whose _FillValue or missing_value is NaN.
Result<void> validate_state_file(const LaunchFile& file, const ExpectedValues& expected_values);

}  // namespace parareal::restart
