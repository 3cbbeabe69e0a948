// One NetCDF file or Zarr data set of a result, cropped to the selected region.
#pragma once

#include <filesystem>
#include <functional>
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
  // Labels the file as partial, and has its commit use another path. Call it before `finish`.
  std::function<void(const std::filesystem::path&)> mark_partial;
};

// Replaces the attributes that say whether the result is partial.
void write_result_status(ArrayFile& file, const std::string& title, bool is_partial);

// For a file that the user has named. Fails if it is a NetCDF file of another program, as an input
// of a stored job may be.
Result<void> check_named_path(const std::filesystem::path& path);

// For a NetCDF file whose name the user has not given. Fails if it has content, but no result, or
// a result of this release that was modified.
Result<void> check_derived_path(const std::filesystem::path& path);
// Call it just before such a file is replaced. Renames the file to a numbered backup unless it is a
// result with a valid checksum: it may be from an earlier release, or have changed since the check.
Result<void> back_up_unverified_file(const std::filesystem::path& path);

// Applies check_derived_path to the file beside `path` if the result has that, and else warns of an
// earlier result's.
Result<void> check_second_path(const std::filesystem::path& path, bool is_written);

}  // namespace parareal::cli
