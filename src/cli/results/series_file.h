// One NetCDF file of a result, cropped to the selected region.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "cli/results/netcdf_selection.h"

namespace parareal::cli {

struct SeriesFile {
  // `description` has the fields of the whole state.
  static Result<SeriesFile> create(const std::filesystem::path& path,
                                   netcdf::ResultDescription description,
                                   const NetcdfSelection& selection);

  // `record` holds a whole state or, in a series of [output], the job's region. Thread-safe.
  netcdf::Record prepare_record(OutputRecord record) const;

  std::filesystem::path path;
  std::unique_ptr<netcdf::ResultWriter> writer;
  std::vector<RegionSegment> segments;  // Of a record; empty selects all of it.
};

}  // namespace parareal::cli
