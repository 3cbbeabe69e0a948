// The NetCDF library is not thread-safe, even for different files.
#pragma once

#include <mutex>

namespace parareal {

// Requires that load_netcdf_library can succeed.
std::unique_lock<std::recursive_mutex> lock_netcdf_library();

}  // namespace parareal
