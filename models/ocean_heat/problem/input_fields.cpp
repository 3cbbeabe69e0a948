#include "ocean_heat/problem/input_fields.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kEarthRadiusM = 6371000;
constexpr double kEarthCircumferenceM = 2 * std::numbers::pi * kEarthRadiusM;

// Faces lie midway between the centres, and the outer cells are symmetric about theirs.
Axis make_axis_from_centres(std::vector<double> centres_m, double default_cell_size_m) {
  const size_t count = centres_m.size();
  std::vector<double> faces_m(count + 1);
  for (size_t index = 1; index < count; ++index) {
    faces_m[index] = (centres_m[index - 1] + centres_m[index]) / 2;
  }
  faces_m[0] = count == 1 ? centres_m[0] - default_cell_size_m / 2 : 2 * centres_m[0] - faces_m[1];
  faces_m[count] = 2 * centres_m[count - 1] - faces_m[count - 1];
  return {std::move(centres_m), std::move(faces_m)};
}

Axis make_angular_axis(std::span<const double> degrees, double default_cell_size_m) {
  std::vector<double> centres_m;
  for (const double angle : degrees) centres_m.push_back(angle / 360 * kEarthCircumferenceM);
  return make_axis_from_centres(std::move(centres_m), default_cell_size_m);
}

// Fills the NaNs of `values`[ny][nx] by a breadth-first search from the other values. Returns false
// if there are no others.
bool fill_missing_values(int nx, std::vector<double>& values) {
  const int64_t count = std::ssize(values);
  std::vector<int64_t> queue;
  for (int64_t index = 0; index < count; ++index) {
    if (!std::isnan(values[index])) queue.push_back(index);
  }
  for (size_t head = 0; head < queue.size(); ++head) {
    const int64_t index = queue[head];
    const int64_t west = index % nx == 0 ? index : index - 1;
    const int64_t east = index % nx == nx - 1 ? index : index + 1;
    for (const int64_t neighbour : {west, east, index - nx, index + nx}) {
      if (neighbour < 0 || neighbour >= count || !std::isnan(values[neighbour])) continue;
      values[neighbour] = values[index];
      queue.push_back(neighbour);
    }
  }
  return !queue.empty();
}

}  // namespace

Axis make_depth_axis(std::span<const double> depths_m, std::span<const double> bounds_m) {
  if (!bounds_m.empty()) {
    return {{depths_m.begin(), depths_m.end()}, {bounds_m.begin(), bounds_m.end()}};
  }
  constexpr double kMinThicknessM = 10;  // Applies to a single level only.
  Axis axis = make_axis_from_centres({depths_m.begin(), depths_m.end()},
                                     std::max(2 * depths_m[0], kMinThicknessM));
  axis.faces_m[0] = 0;
  return axis;
}

Grid make_spherical_grid(const Inputs& inputs, double default_cell_size_m, Axis depth_axis) {
  Grid grid = make_planar_grid(static_cast<int>(inputs.longitudes.size()),
                               static_cast<int>(inputs.latitudes.size()), default_cell_size_m,
                               std::move(depth_axis));
  grid.x = make_angular_axis(inputs.longitudes, default_cell_size_m);
  grid.y = make_angular_axis(inputs.latitudes, default_cell_size_m);
  for (int index = 0; index <= grid.ny; ++index) {
    double& face_m = grid.y.faces_m[index];
    face_m = std::clamp(face_m, -kEarthCircumferenceM / 4, kEarthCircumferenceM / 4);
    grid.face_scales[index] = compute_cosine(face_m / kEarthCircumferenceM);
  }
  for (int index = 0; index < grid.ny; ++index) {
    // (sin(north) - sin(south)) / (north - south), in a form without cancellation.
    const double half_width_m = grid.y.get_width(index) / 2;
    const double middle_m = grid.y.faces_m[index] + half_width_m;
    grid.row_scales[index] = compute_cosine(middle_m / kEarthCircumferenceM) *
                             compute_sine(half_width_m / kEarthCircumferenceM) * kEarthRadiusM /
                             half_width_m;
  }
  return grid;
}

std::vector<double> convert_faces_to_degrees(const Axis& axis) {
  std::vector<double> degrees = axis.faces_m;
  // Rounding to 1e-9 removes the error of the conversion to metres and back.
  for (double& angle : degrees) angle = std::round(angle / kEarthCircumferenceM * 360e9) / 1e9;
  return degrees;
}

void apply_temperature_mask(std::span<const double> temperatures, Grid& grid) {
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    if (std::isnan(temperatures[grid.get_state_index(x_index, y_index, level)])) {
      grid.level_counts[y_index * grid.nx + x_index] = level;
    }
  });
}

FaceVelocities interpolate_currents(const Grid& grid, const CurrentRecord& record) {
  const auto average_values = [](std::span<const double> values, int64_t first, int64_t second) {
    const auto get_value = [&](int64_t index) {
      return values.empty() || std::isnan(values[index]) ? 0.0 : values[index];
    };
    return static_cast<float>((get_value(first) + get_value(second)) / 2);
  };
  const BlockLayout layout(grid);
  FaceVelocities velocities(grid);
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    const int64_t source = grid.get_state_index(x_index, y_index, level);
    const int64_t target = layout.get_cell_index(x_index, y_index, level);
    if (level < grid.get_level_count(x_index - 1, y_index)) {
      velocities.eastward[target] = average_values(record.eastward_velocity, source - 1, source);
    }
    if (level < grid.get_level_count(x_index, y_index - 1)) {
      velocities.northward[target] =
          average_values(record.northward_velocity, source - grid.nx, source);
    }
  });
  return velocities;
}

Result<SurfaceRecords> make_surface_records(const Grid& grid, const InputRecords& input,
                                            double divisor) {
  return input.convert_records<SurfaceRecords>(
      [grid, divisor, name = input.name](std::span<const double> record,
                                         size_t record_index) -> Result<AlignedVector<double>> {
        std::vector<double> values(record.begin(), record.end());
        if (!fill_missing_values(grid.nx, values)) {
          return make_error(ErrorCode::kInvalidArgument,
                            "model.inputs.{} has only missing values in record {}; "
                            "expected at least 1 value in the region",
                            name, record_index);
        }
        return make_column_field(grid, [&](int x_index, int y_index) {
          return values[y_index * grid.nx + x_index] / divisor;
        });
      });
}

}  // namespace parareal::ocean_heat
