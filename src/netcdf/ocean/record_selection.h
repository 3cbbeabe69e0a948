// Finds the records of an input in its files.
#pragma once

#include <cmath>
#include <filesystem>
#include <vector>

#include "common/result.h"
#include "netcdf/ocean/ocean_field.h"
#include "netcdf/time/record_intervals.h"

namespace parareal::netcdf {

struct SelectedRecord {
  std::filesystem::path path;
  size_t index;           // Along that file's time axis.
  double time;            // As in make_record_axis. A steady record lies in the middle of the year.
  std::string date = {};  // Of its centre. A steady record lacks this and the next two.
  double stamp = 0;
  RecordCentre centre = {};
  // plan_input sets the following. The conversion includes the period and the sign.
  UnitConversion conversion = {};
  bool is_sign_declared = true;

  double get_interval_s() const { return std::round(centre.get_width_days() * kSecondsPerDay); }
};

struct InputPlan {
  std::vector<SelectedRecord>
      records;  // At least one, by ascending time; several may have the same.
  Calendar calendar{Calendar::kNoLeap};
  Decisions decisions = {};
  size_t file_count = 0;
};

std::string format_record(const SelectedRecord& record);

// The key time_index counts through the files in the order of their first time stamps.
InputResult<InputPlan> select_records(const OceanField& field);

}  // namespace parareal::netcdf
