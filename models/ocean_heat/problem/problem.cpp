#include "ocean_heat/problem/problem.h"

#include <algorithm>
#include <utility>

#include "ocean_heat/problem/boundary_input.h"
#include "ocean_heat/problem/current_adjustment.h"
#include "ocean_heat/problem/face_records.h"
#include "ocean_heat/problem/generated_currents.h"
#include "ocean_heat/problem/input_fields.h"
#include "ocean_heat/problem/subdaily_forcing.h"
#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

Mixing make_mixing(const Parameters& parameters) {
  constexpr double kRestoredLayerThicknessM = 10;
  return {.horizontal_diffusivity_m2_s = parameters.horizontal_diffusivity_m2_s,
          .background_diffusivity_m2_s = parameters.vertical_diffusivity_m2_s,
          .surface_diffusivity_m2_s = 1e-2,
          .convective_diffusivity_m2_s = parameters.convection ? 0.05 : 0.0,
          .piston_velocity_m_s =
              kRestoredLayerThicknessM / (parameters.restoring_time_days * kDayDurationS)};
}

// The annual mean air temperature [ny][nx] that the generated fields use.
std::vector<double> compute_surface_means(const Grid& grid, const Inputs& inputs) {
  if (!inputs.initial_temperature.empty()) {
    const auto surface = inputs.initial_temperature.first(grid.get_column_count());
    return {surface.begin(), surface.end()};
  }
  std::vector<double> means;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    const double mean = inputs.latitudes.empty()
                            ? 16 - 1e-5 * (grid.y.centres_m[y_index] - grid.y.faces_m.back() / 2)
                            : 14 + 14 * compute_cosine(inputs.latitudes[y_index] / 180);
    means.insert(means.end(), grid.nx, mean);
  }
  return means;
}

FaceVelocities adjust_currents(const Grid& grid, FaceVelocities velocities,
                               std::span<const double> potential) {
  if (!potential.empty()) subtract_potential_gradient(grid, potential, velocities);
  return velocities;
}

FaceVelocities convert_current_record(const Grid& grid, const CurrentRecord& record) {
  return adjust_currents(grid, interpolate_currents(grid, record), record.velocity_potential);
}

FaceVelocities make_first_currents(const Grid& grid, const Parameters& parameters,
                                   const Inputs& inputs) {
  if (inputs.is_series(kFaceVelocitiesName)) return FaceVelocities(Grid());
  return adjust_currents(grid, make_unadjusted_currents(grid, parameters, inputs),
                         inputs.velocity_potential);
}

VelocityRecords make_later_currents(const Grid& grid, const Inputs& inputs) {
  if (inputs.is_series(kFaceVelocitiesName)) {
    const auto load_record = [grid, parts = inputs.parts](size_t index) {
      auto record = decode_face_velocities(grid, parts->load_record(kFaceVelocitiesName, index));
      if (record) return *std::move(record);
      parts->report_error(record.error());
      return FaceVelocities(grid);
    };
    return {inputs.get_velocity_record_count(), load_record, /*is_resident=*/false};
  }
  // The loader of split currents outlives the spans of `inputs`, and reads none of them.
  return {inputs.get_velocity_record_count() - 1,
          [grid, inputs](size_t index) {
            return convert_current_record(grid, inputs.load_current_record(index + 1));
          },
          /*is_resident=*/!inputs.has_split_currents()};
}

Result<Forcing> make_surface_forcing(const Grid& grid, const Parameters& parameters,
                                     const Inputs& inputs, std::span<const double> surface_means) {
  const bool has_input_targets = !inputs.surface_temperature.empty();
  auto targets = make_surface_records(
      grid, inputs.get_records("surface_temperature",
                               has_input_targets ? inputs.surface_temperature : surface_means,
                               grid.get_column_count()));
  RETURN_IF_ERROR(targets);
  auto fluxes = make_surface_records(
      grid,
      inputs.get_records("surface_heat_flux", inputs.surface_heat_flux, grid.get_column_count()),
      kHeatCapacityJM3K);
  RETURN_IF_ERROR(fluxes);
  Forcing forcing = make_forcing(grid, *std::move(targets));
  forcing.has_seasonal_heating = !has_input_targets;
  forcing.has_seasonal_currents = !inputs.has_currents();
  forcing.has_weather = parameters.weather;
  forcing.is_subdaily = has_subdaily_forcing(parameters, inputs);
  forcing.target_times.assign(inputs.surface_temperature_times.begin(),
                              inputs.surface_temperature_times.end());
  forcing.flux_records = *std::move(fluxes);
  forcing.flux_times.assign(inputs.surface_heat_flux_times.begin(),
                            inputs.surface_heat_flux_times.end());
  forcing.target_limits.assign(inputs.surface_temperature_range.begin(),
                               inputs.surface_temperature_range.end());
  for (const double flux : inputs.surface_heat_flux_range) {
    forcing.flux_limits.push_back(flux / kHeatCapacityJM3K);
  }
  forcing.start_year = parameters.clock.start_date.year;
  forcing.time_offset_s = parameters.clock.compute_forcing_offset_s();
  return forcing;
}

}  // namespace

void Problem::write_initial_state(std::span<double> state) const {
  const Grid& grid = basin.grid;
  std::ranges::fill(state, 0.0);
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    state[grid.get_state_index(x_index, y_index, level)] =
        get_initial_temperature(x_index, y_index, level);
  });
}

Result<Grid> make_grid(const Parameters& parameters, const Inputs& inputs) {
  const bool is_planar = inputs.longitudes.empty();
  const int64_t nx = is_planar ? parameters.grid[0] : std::ssize(inputs.longitudes);
  const int64_t ny = is_planar ? parameters.grid[1] : std::ssize(inputs.latitudes);
  const int64_t nz = inputs.depths.empty() ? parameters.grid[2] : std::ssize(inputs.depths);
  RETURN_IF_ERROR(check_grid_size(nx, ny, nz));
  Axis depth_axis = inputs.depths.empty()
                        ? generate_depth_axis(static_cast<int>(nz), parameters.depth_m)
                        : make_depth_axis(inputs.depths, inputs.depth_bounds);
  Grid grid = is_planar ? make_planar_grid(static_cast<int>(nx), static_cast<int>(ny),
                                           parameters.dx_m, std::move(depth_axis))
                        : make_spherical_grid(inputs, parameters.dx_m, std::move(depth_axis));
  if (!inputs.initial_temperature.empty()) apply_temperature_mask(inputs.initial_temperature, grid);
  if (!inputs.bathymetry.empty()) apply_bathymetry(inputs.bathymetry, grid);
  if (inputs.initial_temperature.empty() && inputs.bathymetry.empty()) {
    apply_bathymetry(generate_bathymetry(grid, generate_shape(parameters.seed), parameters.depth_m),
                     grid);
  }
  if (grid.count_wet_cells() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} x {} x {} grid has no wet cell; expected a column whose bathymetry "
                      "exceeds the first level's depth of {} m and that has an initial temperature",
                      nx, ny, nz, grid.z.centres_m[0]);
  }
  return grid;
}

Result<void> validate_potential(const Grid& grid, const Inputs& inputs) {
  if (inputs.velocity_potential.empty()) return {};
  const size_t cell_count = grid.get_cell_count();
  const size_t expected_count = inputs.get_velocity_record_count() * cell_count;
  const size_t value_count = inputs.has_split_currents()
                                 ? inputs.parts->count_records("velocity_potential") * cell_count
                                 : inputs.velocity_potential.size();
  if (value_count == expected_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.velocity_potential has {} values; expected {}", value_count,
                    expected_count);
}

FaceVelocities make_unadjusted_currents(const Grid& grid, const Parameters& parameters,
                                        const Inputs& inputs, size_t record_index) {
  return inputs.has_currents()
             ? interpolate_currents(grid, inputs.load_current_record(record_index))
             : generate_currents(grid, parameters.peak_current_m_s);
}

Result<Problem> make_problem(const Parameters& parameters, const Inputs& inputs) {
  const BasinShape shape = generate_shape(parameters.seed);
  Result<Grid> grid = make_grid(parameters, inputs);
  RETURN_IF_ERROR(grid);

  const std::vector<double> surface_means = compute_surface_means(*grid, inputs);
  Result<Forcing> forcing = make_surface_forcing(*grid, parameters, inputs, surface_means);
  RETURN_IF_ERROR(forcing);
  RETURN_IF_ERROR(validate_potential(*grid, inputs));
  Result<OpenBoundary> boundary = make_open_boundary(*grid, inputs);
  RETURN_IF_ERROR(boundary);
  InitialTemperature initial_temperature =
      inputs.initial_temperature.empty()
          ? InitialTemperature(GeneratedTemperature(*grid, shape, surface_means))
          : std::vector(inputs.initial_temperature.begin(), inputs.initial_temperature.end());
  FaceVelocities first_currents = make_first_currents(*grid, parameters, inputs);
  Basin basin(*std::move(grid), make_mixing(parameters), std::move(first_currents),
              *std::move(forcing), parameters.dt_s);
  basin.owned_record_count = inputs.is_series(kFaceVelocitiesName) ? 0 : 1;
  basin.later_velocities = make_later_currents(basin.grid, inputs);
  basin.velocity_times.assign(inputs.velocity_times.begin(), inputs.velocity_times.end());
  basin.boundary = *std::move(boundary);
  return Problem{.basin = std::move(basin),
                 .initial_temperature = std::move(initial_temperature),
                 .longitudes = {inputs.longitudes.begin(), inputs.longitudes.end()},
                 .latitudes = {inputs.latitudes.begin(), inputs.latitudes.end()},
                 .clock = parameters.clock};
}

}  // namespace parareal::ocean_heat
