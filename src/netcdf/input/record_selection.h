// Finds the records of an input in its files.
#pragma once

#include <filesystem>
#include <vector>

#include "common/result.h"
#include "netcdf/input/ocean_field.h"

namespace parareal::netcdf {

struct SelectedRecord {
  std::filesystem::path path;
  size_t index;           // Along that file's time axis.
  double time;            // As in make_record_axis. A steady record lies in the middle of the year.
  std::string date = {};  // Of its centre; empty for a steady record.
  double period_s = 0;    // Of an accumulation, if its time axis gives it.
  bool has_bounds = false;
};

std::string format_record(const SelectedRecord& record);

// Returns at least one record, by ascending time; several may have the same. The key time_index
// counts through the files in the order of their first time stamps.
Result<std::vector<SelectedRecord>> select_records(const OceanField& field);

}  // namespace parareal::netcdf
