// The inputs of ocean-heat.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "netcdf/input/model_inputs.h"

namespace parareal::netcdf {

// The array that accompanies `bathymetry`: the share of each column's area that lies in the water.
inline constexpr const char* kWetFractionName = "wet_fraction";

// The layers of the run, restart file or data set that a job builds on. They stay, even if they
// end below model.region.max_depth_m.
struct StoredLayers {
  // Of the array depth_bounds. It is empty if the layers end midway between the levels.
  std::optional<std::string> bounds_sha256;

  // Whether a job with `edges_m`, as in Layers, has or inherits these layers.
  bool has_edges(std::span<const double> edges_m) const;
};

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
                                      const SeriesConsumer& series = {},
                                      const StoredLayers& stored_layers = {});

}  // namespace parareal::netcdf
