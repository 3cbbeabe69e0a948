#include "ocean_heat/problem/output_fields.h"

#include <string>
#include <vector>

#include "ocean_heat/problem/input_fields.h"

namespace parareal::ocean_heat {
namespace {

// Reports the bounds of each coordinate, and the cell areas.
void describe_cells(const Problem& problem, const char* y_name, const char* x_name,
                    PararealFieldCallback callback, void* host) {
  const Grid& grid = problem.basin.grid;
  const auto report_bounds = [&](const char* axis_name, const std::vector<double>& faces) {
    const std::string name = std::string(axis_name) + "_bounds";
    std::vector<double> bounds;
    for (size_t index = 0; index + 1 < faces.size(); ++index) {
      bounds.insert(bounds.end(), {faces[index], faces[index + 1]});
    }
    const PararealField field{PARAREAL_FIELD_BOUNDS,
                              name.c_str(),
                              nullptr,
                              nullptr,
                              {axis_name, "bound"},
                              {bounds.data(), 2, {std::ssize(faces) - 1, 2}}};
    callback(host, &field);
  };
  const bool is_planar = problem.longitudes.empty();
  report_bounds("depth", grid.z.faces_m);
  report_bounds(y_name, is_planar ? grid.y.faces_m : convert_faces_to_degrees(grid.y));
  report_bounds(x_name, is_planar ? grid.x.faces_m : convert_faces_to_degrees(grid.x));

  std::vector<double> areas_m2;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      areas_m2.push_back(grid.get_area_m2(x_index, y_index));
    }
  }
  const PararealField field{PARAREAL_FIELD_CELL_AREA,
                            "cell_area",
                            "m2",
                            "cell_area",
                            {y_name, x_name},
                            {areas_m2.data(), 2, {grid.ny, grid.nx}}};
  callback(host, &field);
}

void describe_start_time(const Clock& clock, PararealFieldCallback callback, void* host) {
  const std::string units = "seconds since " + format_date(clock.start_date);
  const PararealField field{PARAREAL_FIELD_START_TIME,     "time", units.c_str(), "time", {"time"},
                            {&clock.time_offset_s, 1, {1}}};
  callback(host, &field);
}

}  // namespace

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
  describe_cells(problem, y_name, x_name, callback, host);
  describe_start_time(problem.clock, callback, host);
}

}  // namespace parareal::ocean_heat
