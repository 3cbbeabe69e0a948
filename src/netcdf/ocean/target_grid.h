// The model's grid, from the job's region and the axes of its first input.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "netcdf/ocean/ocean_field.h"

namespace parareal::netcdf {

InputResult<TargetGrid> make_target_grid(const OceanField& reference, const Region& region);

struct Layers {
  std::vector<double> edges_m;  // From the surface; empty if layers end midway between the levels.
  Decision decision;
  bool has_lost_bounds = false;  // The file does not state its layers.
};

// Returns the layers of `levels_m`, the grid's levels. A continuation has no new grid, and keeps
// its layers.
InputResult<Layers> select_layers(const OceanField& reference, const Region& region,
                                  std::span<const double> levels_m, bool is_new_grid);

// Ends the last layer of `levels_m` at `max_depth_m`, if it is deeper.
void cut_last_layer(std::span<const double> levels_m, double max_depth_m, Layers& layers);

}  // namespace parareal::netcdf
