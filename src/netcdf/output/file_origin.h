// Tells the NetCDF files that parareal has written from all others.
#pragma once

#include <filesystem>

namespace parareal::netcdf {

enum class FileOrigin {
  kUnknown,  // The path is no readable NetCDF file.
  kResult,   // Of this release, which appends a checksum.
  kEarlierResult,
  kRelatedFile,  // A restart file, or a result that another program has rewritten.
  kOtherProgram,
};

FileOrigin read_file_origin(const std::filesystem::path& path);

}  // namespace parareal::netcdf
