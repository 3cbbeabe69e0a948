// The arrays that a job's [model.inputs] table refers to, read from NetCDF files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

// A row-major array in which NaN marks a missing value.
struct InputArray {
  std::vector<int64_t> shape;
  std::vector<double> values;
};

using InputArrays = std::map<std::string, InputArray>;

// The array that accompanies `bathymetry`: the share of each column's area that lies in the water.
inline constexpr const char* kWetFractionName = "wet_fraction";

struct ModelInputs {
  InputArrays arrays;
  // Of the record of initial_temperature, as a model.start_date; empty if it has none. An error
  // applies only to a job that uses the date.
  Result<std::string> initial_date = std::string();
};

// Reads the inputs of `model_table`, a job's [model] table, and removes the keys `inputs` and
// `region` from it. Paths are relative to `job_directory`. Without inputs the result is empty.
//
// For ocean-heat the fields are converted to one grid, to canonical axis order and to SI units, and
// the result also holds that grid's coordinates (docs/netcdf.md). Any other model receives each
// variable unpacked, in the file's axis order and units.
//
// If `grid` is not empty, it holds an earlier run's longitude, latitude and optionally depth,
// bathymetry, wet fraction and initial temperature. The fields are then converted as in that run.
// The result holds coordinates only if the table has a region or an initial temperature, and
// nothing else if they differ from those of `grid`.
//
// With `uses_earlier_rules`, an ambiguous file or cell width is read as release 8fb0f03 read it.
// The result may only serve to recognize a stored job.
Result<ModelInputs> read_model_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const InputArrays& grid = {},
                                      bool uses_earlier_rules = false);

}  // namespace parareal::netcdf
