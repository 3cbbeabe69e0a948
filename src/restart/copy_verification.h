// Reads a canonical copy back through the libraries, so that no fault of its encoder loses data.
#pragma once

#include "restart/netcdf_file.h"

namespace parareal::restart {

// Whether the NetCDF-4 file `copy` has the groups, dimensions, variables, fill values, attributes
// and values of `file`, which is open as `source`. Ignores the attributes that `is_volatile`
// selects. Compares chunks of numbers as stored. A failed read is an error, not a difference.
Result<bool> has_equal_content(const LaunchFile& file, const NetcdfFile& source,
                               const LaunchFile& copy, const NamePredicate& is_volatile);

}  // namespace parareal::restart
