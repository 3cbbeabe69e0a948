// A local Zarr data set that appears under its name only when it is complete.
#pragma once

#include <filesystem>
#include <functional>

#include "result/zarr_file.h"

namespace parareal::cli {

// Whether the name ends in .zarr, in any letter case.
bool is_zarr_path(const std::filesystem::path& path);

struct RenamableFile {
  std::unique_ptr<ArrayFile> file;
  // Replaces the path of the commit by another in the same directory. Valid as long as `file`.
  std::function<void(const std::filesystem::path&)> set_path;
};

// Its commit replaces a file, an empty directory or an unchanged earlier result. Refuses any other
// directory.
Result<RenamableFile> create_zarr_directory(const std::filesystem::path& path);

}  // namespace parareal::cli
