#include "ocean_heat/problem/output_fields.h"

#include <vector>

namespace parareal::ocean_heat {

void describe_output_fields(const Problem& problem, PararealFieldCallback callback, void* host) {
  const Grid& grid = problem.basin.grid;
  const bool is_planar = problem.longitudes.empty();
  const char* x_name = is_planar ? "x" : "longitude";
  const char* y_name = is_planar ? "y" : "latitude";
  const auto report_volume = [&](PararealFieldRole role, const char* name, const char* units,
                                 const char* standard_name, const double* values) {
    const PararealField field{role,
                              name,
                              units,
                              standard_name,
                              {"depth", y_name, x_name},
                              {values, 3, {grid.nz, grid.ny, grid.nx}}};
    callback(host, &field);
  };
  const auto report_axis = [&](const char* name, const char* units, const char* standard_name,
                               const std::vector<double>& values) {
    const PararealField field{PARAREAL_FIELD_COORDINATE,
                              name,
                              units,
                              standard_name,
                              {name},
                              {values.data(), 1, {std::ssize(values)}}};
    callback(host, &field);
  };

  report_volume(PARAREAL_FIELD_STATE, "temperature", "degC", "sea_water_potential_temperature",
                nullptr);
  report_axis("depth", "m", "depth", grid.z.centres_m);
  if (is_planar) {
    report_axis(y_name, "m", "projection_y_coordinate", grid.y.centres_m);
    report_axis(x_name, "m", "projection_x_coordinate", grid.x.centres_m);
  } else {
    report_axis(y_name, "degrees_north", "latitude", problem.latitudes);
    report_axis(x_name, "degrees_east", "longitude", problem.longitudes);
  }

  std::vector<double> values(grid.get_cell_count());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    values[grid.get_state_index(x_index, y_index, level)] = 1;
  });
  report_volume(PARAREAL_FIELD_MASK, "sea_mask", "1", "sea_binary_mask", values.data());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    values[grid.get_state_index(x_index, y_index, level)] =
        kHeatCapacityJM3K * grid.get_area_m2(x_index, y_index) * grid.z.get_width(level);
  });
  report_volume(PARAREAL_FIELD_INTEGRAL, "ocean_heat_content", "J", nullptr, values.data());
}

}  // namespace parareal::ocean_heat
