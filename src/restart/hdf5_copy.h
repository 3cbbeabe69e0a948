// The canonical copy of a NetCDF-4 file. The HDF5 library only reads the source.
#pragma once

#include <filesystem>

#include "restart/launch_file.h"

namespace parareal::restart {

// Creates `path` with the objects of `file` in the order of their creation, without times, and
// without the attributes that `is_volatile` selects. Chunks keep their stored bytes. Returns false
// if the file has something that Hdf5Encoder cannot store. Requires the library's lock, and a file
// for which list_netcdf_objects returns objects without `allows_foreign_objects`.
Result<bool> write_hdf5_copy(const LaunchFile& file, const std::filesystem::path& path,
                             const NamePredicate& is_volatile);

}  // namespace parareal::restart
