// The arrays that a job's [model.inputs] table refers to, read from NetCDF files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "netcdf/file/input_options.h"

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
  // If there are any, the job must be refused: everything else assumes the first choice of each.
  std::vector<InputError> missing_keys;
  // See read_initial_date. An error applies only to a job that uses the date.
  InputResult<Decision> initial_date = Decision();
  // For each velocity input, its key max_adjustment.
  std::map<std::string, std::optional<double>> max_adjustments;
  nlohmann::json report = nlohmann::json::object();  // See input_report.h.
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
Result<ModelInputs> read_model_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const InputArrays& grid = {});

}  // namespace parareal::netcdf
