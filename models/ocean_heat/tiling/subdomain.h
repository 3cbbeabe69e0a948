// A tile with its halo, as a basin of its own on which the kernels can run.
#pragma once

#include <optional>
#include <span>

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/basin/region.h"

namespace parareal::ocean_heat {

// The subdomain's grid is a window of the parent's. Its coefficients have the parent's bits in
// every column whose neighbours lie in the window. `parent` must outlive the subdomain.
class Subdomain {
 public:
  // Holds the top `level_count` levels of `tile` and of the columns within `halo_depth` of it,
  // with the currents of `step_index`.
  Subdomain(const Basin& parent, const Region& tile, int halo_depth, int level_count,
            int64_t step_index);

  const Basin& get_parent() const { return parent_; }
  const FaceVelocities& get_parent_velocities() const { return *parent_velocities_; }
  BasinView get_view() const;
  const BlockLayout& get_layout() const { return stencil_.layout; }
  int get_halo_depth() const { return halo_depth_; }

  // In the parent's indexes. Everything else is in the subdomain's.
  const Region& get_parent_tile() const { return parent_tile_; }
  const Region& get_window() const { return window_; }

  Region convert_from_parent(const Region& region) const;
  Region get_tile() const { return convert_from_parent(parent_tile_); }
  Region get_bounds() const { return get_whole_region(grid_); }

  // `tile_state` is [level][y][x] without a halo. Its dry cells are ignored on loading.
  void load_field(std::span<const double> tile_state, double* field) const;
  void store_field(const double* field, std::span<double> tile_state) const;

 private:
  const Basin& parent_;
  VelocityPointer parent_velocities_;
  Region parent_tile_;
  int halo_depth_;
  Region window_;
  Grid grid_;
  Stencil stencil_;
  std::optional<FaceVelocities> velocities_;  // Absent if they are the parent's.
};

// The columns of `window` and the top `level_count` levels.
Grid extract_grid(const Grid& parent, const Region& window, int level_count);

}  // namespace parareal::ocean_heat
