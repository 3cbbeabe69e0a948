// The size of a file in the classic NetCDF formats (CDF-1, CDF-2 and CDF-5).
#pragma once

#include <cstdint>
#include <filesystem>

namespace parareal::netcdf {

// Returns the offset at which the header and the values of the open file at `path` end, or 0 for
// another format. The library returns zeros, not an error, for values past the end of a truncated
// classic file, so a reader must compare this with the file's size.
uint64_t compute_minimum_classic_size_bytes(int file_id, const std::filesystem::path& path);

}  // namespace parareal::netcdf
