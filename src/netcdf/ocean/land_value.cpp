#include "netcdf/ocean/land_value.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace parareal::netcdf {
namespace {

// Below kMaxTemperatureJumpK, because the job states that the value also marks land.
constexpr double kMaxLandValueJumpK = 2;

}  // namespace

LandValueLocator::LandValueLocator(const OceanFieldType& type, const TargetGrid& grid,
                                   const WaterMask& water, const RegriddedField& masked,
                                   const RegriddedField& unmasked, double value)
    : type_(type),
      grid_(grid),
      water_(water),
      masked_(masked),
      unmasked_(unmasked),
      value_(value),
      columns_(list_columns(type, grid)) {}

bool LandValueLocator::contains_value(size_t index) const {
  return masked_.valid_fractions[index] < unmasked_.valid_fractions[index];
}

bool LandValueLocator::consists_of_value(size_t index) const {
  return masked_.valid_fractions[index] == 0 && !std::isnan(unmasked_.values[index]);
}

bool LandValueLocator::is_open_water(size_t index) const {
  const WaterPoint& point = water_[index % water_.size()];
  return point.is_interior && point.wet_fraction == 1;
}

// The adjacent points in the same level and record.
std::vector<size_t> LandValueLocator::list_neighbours(size_t index) const {
  const int64_t nx = std::ssize(grid_[kLongitude]);
  const auto offset = static_cast<int64_t>(index % columns_.size());
  const auto column = static_cast<int64_t>(columns_[offset]);
  const int64_t row_radius = type_.is_on_edges ? 0 : 1;
  std::vector<size_t> neighbours;
  for (int64_t row = -row_radius; row <= row_radius; ++row) {
    for (int64_t other = offset + row * nx - 1; other <= offset + row * nx + 1; ++other) {
      if (other == offset || other < 0 || other >= std::ssize(columns_)) continue;
      const auto other_column = static_cast<int64_t>(columns_[other]);
      if (std::abs(other_column % nx - column % nx) <= 1 &&
          std::abs(other_column / nx - column / nx) <= 1) {
        neighbours.push_back(index - offset + other);
      }
    }
  }
  return neighbours;
}

// From the range of the other values in the cell and beside it. It is not positive without any.
double LandValueLocator::measure_distance_from_neighbours(size_t index) const {
  double minimum = masked_.values[index], maximum = minimum;
  for (const size_t neighbour : list_neighbours(index)) {
    minimum = std::fmin(minimum, masked_.values[neighbour]);
    maximum = std::fmax(maximum, masked_.values[neighbour]);
  }
  return std::isnan(minimum) ? 0 : std::max(minimum - value_, value_ - maximum);
}

std::string LandValueLocator::format_position(size_t index) const {
  return format_point(type_, grid_, index % water_.size());
}

bool LandValueLocator::is_data(size_t index) const {
  if (type_.has_depth && type_.quantity == Quantity::kTemperature) {
    // The file's floor may lie above the job's, so only another value below confirms water.
    const size_t index_below = index + columns_.size();
    return is_open_water(index) && index % water_.size() + columns_.size() < water_.size() &&
           !contains_value(index_below) && !std::isnan(masked_.values[index_below]);
  }
  if (is_open_water(index)) return true;
  // A patch of the value may reach from open water to the coast.
  return consists_of_value(index) &&
         std::ranges::any_of(list_neighbours(index), [&](size_t neighbour) {
           return is_open_water(neighbour) && consists_of_value(neighbour);
         });
}

Result<RegriddedField> LandValueLocator::restore_water_values() const {
  RegriddedField result = masked_;
  for (size_t first_index = 0; first_index < result.values.size(); first_index += water_.size()) {
    // As the sunlight of a night.
    const bool is_uniform_flux =
        type_.quantity == Quantity::kHeatFlux &&
        std::ranges::all_of(std::span(masked_.valid_fractions).subspan(first_index, water_.size()),
                            [](float fraction) { return fraction == 0; });
    for (size_t index = first_index; index < first_index + water_.size(); ++index) {
      if (water_[index - first_index].wet_fraction == 0 || std::isnan(unmasked_.values[index]))
        continue;
      if (is_uniform_flux || is_data(index)) {
        result.values[index] = unmasked_.values[index];
        if (type_.quantity == Quantity::kTemperature && contains_value(index) &&
            measure_distance_from_neighbours(index) > kMaxLandValueJumpK) {
          return make_error(ErrorCode::kInvalidArgument,
                            "the land_value occurs in the job's open water at {}, over {:g} K from "
                            "the temperatures around it, so the file has land there; expected the "
                            "key missing_value instead",
                            format_position(index), kMaxLandValueJumpK);
        }
      } else if (type_.quantity == Quantity::kSpeed && std::isnan(result.values[index])) {
        result.values[index] = 0;  // It means the same, and may differ between records.
      }
    }
  }
  return result;
}

std::optional<std::string> LandValueLocator::find_isolated_temperature() const {
  if (type_.quantity != Quantity::kTemperature) return std::nullopt;
  // Sparse observations, as on a coast, may differ that much from the few beside them.
  const auto is_complete = [&](size_t index) { return unmasked_.valid_fractions[index] == 1; };
  for (size_t index = 0; index < masked_.values.size(); ++index) {
    if (consists_of_value(index) && is_complete(index) &&
        water_[index % water_.size()].wet_fraction > 0 &&
        measure_distance_from_neighbours(index) > kMaxTemperatureJumpK &&
        std::ranges::all_of(list_neighbours(index), is_complete)) {
      return format_position(index);
    }
  }
  return std::nullopt;
}

}  // namespace parareal::netcdf
