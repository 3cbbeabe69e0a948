// Detects any change to a NetCDF-4 file after parareal has written it. The checksum follows the end
// address in the HDF5 superblock, so readers ignore it, and it survives a copy.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace parareal::netcdf {

// `descriptor` is open for reading and writing, and the library has closed the file. `path` is for
// error messages.
Result<void> append_checksum(int descriptor, const std::filesystem::path& path);

// False also if HDF5 has the file open for writing, or never closed it. Closing removes the
// checksum, so one that is present but invalid shows damage, on which that library may crash or
// loop.
bool has_checksum(const std::filesystem::path& path);

// False also if the file has no checksum or cannot be read.
bool has_valid_checksum(const std::filesystem::path& path);

}  // namespace parareal::netcdf
