// One NetCDF file or Zarr data set of a result, cropped to the selected region.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "cli/results/netcdf_selection.h"

namespace parareal::cli {

struct SeriesFile {
  // `description` is a result of describe_result.
  static Result<SeriesFile> create(const std::filesystem::path& path, ResultDescription description,
                                   const NetcdfSelection& selection);

  // `record` holds a whole state or, in a series of [output], the job's region. Thread-safe.
  PreparedRecord prepare_record(OutputRecord record) const;

  std::filesystem::path path;
  std::unique_ptr<ResultWriter> writer;
  std::vector<RegionSegment> segments;  // Of a record; empty selects all of it.
};

// For a NetCDF file whose name the user has not given. Fails if it has content, but no result.
Result<void> check_derived_path(const std::filesystem::path& path);

// Applies check_derived_path to the file beside `path` if the result has that, and else warns of an
// earlier result's.
Result<void> check_second_path(const std::filesystem::path& path, bool is_written);

}  // namespace parareal::cli
