// The inputs of ocean-heat.
#pragma once

#include "netcdf/input/model_inputs.h"

namespace parareal::netcdf {

// The array that accompanies `bathymetry`: the share of each column's area that lies in the water.
inline constexpr const char* kWetFractionName = "wet_fraction";

// As read_plain_inputs, but also removes the key `region`. The fields are converted to one grid, to
// canonical axis order and to SI units, and the result also holds that grid's coordinates
// (docs/netcdf.md).
//
// If `grid` is not empty, it holds an earlier run's longitude, latitude and optionally depth,
// bathymetry, wet fraction and initial temperature. The fields are then converted as in that run.
// The result holds coordinates only if the table has a region or an initial temperature, and
// nothing else if they differ from those of `grid`.
Result<ModelInputs> read_ocean_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const InputArrays& grid = {},
                                      const SeriesConsumer& series = {});

}  // namespace parareal::netcdf
