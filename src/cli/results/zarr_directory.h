// A local Zarr data set that appears under its name only when it is complete.
#pragma once

#include <filesystem>

#include "result/zarr_file.h"

namespace parareal::cli {

// Whether the name ends in .zarr, in any letter case.
bool is_zarr_path(const std::filesystem::path& path);

// Its commit replaces a file, an empty directory or an earlier result. Refuses any other directory.
Result<std::unique_ptr<ArrayFile>> create_zarr_directory(const std::filesystem::path& path);

}  // namespace parareal::cli
