// Tells the NetCDF files that parareal has written from all others.
#pragma once

#include <filesystem>

namespace parareal::netcdf {

enum class FileOrigin {
  kUnknown,  // The path is no readable NetCDF file.
  kResult,
  kRelatedFile,  // A restart file, or a result that another program has rewritten.
  kOtherProgram,
};

// Stores the modification time of a complete file in an extended attribute, so that a later edit in
// place is recognized. Does nothing on a file system without such attributes.
void record_modification_time(int descriptor);

FileOrigin read_file_origin(const std::filesystem::path& path);

}  // namespace parareal::netcdf
