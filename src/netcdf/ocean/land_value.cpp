#include "netcdf/ocean/land_value.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <string_view>
#include <utility>

namespace parareal::netcdf {
namespace {

// Below kMaxTemperatureJumpK, because the job states that the value also marks land.
constexpr double kMaxLandValueJumpK = 2;
// For a cell that the file may have as land. Most deep water lies further from 0 degC.
constexpr double kMaxUnconfirmedJumpK = 0.5;
// The solar constant changes by 24 W/m^2 per degree at sunrise, and a diagonal is longer.
constexpr double kMaxSunriseGradientWM2PerDegree = 35;
// The same for a mean of at least a day, at the edge of the polar night.
constexpr double kMaxPolarGradientWM2PerDegree = 7;
constexpr double kPolarCircleDegrees = 66;
constexpr double kMinIceLatitudeDegrees = 35;  // The Bohai Sea freezes from 37 degrees.
constexpr std::string_view kUndecidedValueAdvice =
    "Replace the key land_value: by missing_value with that value if it only marks land; otherwise "
    "give the file missing values on land, and set missing_value = []. That key alone suffices "
    "only "
    "if the file has the job's coast and grid";

}  // namespace

void SeriesLand::add_records(const SeriesLand& other) {
  if (!std::exchange(has_records_, true)) points_.resize(other.points_.size());
  if (other.points_.empty()) points_.clear();
  for (size_t index = 0; index < points_.size(); ++index) {
    points_[index].is_constant &= other.points_[index].is_constant;
    points_[index].is_implausible |= other.points_[index].is_implausible;
  }
}

std::optional<size_t> SeriesLand::find_land() const {
  const auto land = std::ranges::find_if(
      points_, [](const Point& point) { return point.is_constant && point.is_implausible; });
  if (land == points_.end()) return std::nullopt;
  return land - points_.begin();
}

// Is empty until a number is added.
struct LandValueLocator::ValueRange {
  double minimum = NAN;
  double maximum = NAN;

  void add_value(double value) {
    minimum = std::fmin(minimum, value);
    maximum = std::fmax(maximum, value);
  }
  bool is_empty() const { return std::isnan(minimum); }
  // Is negative inside the range, and NaN if that is empty.
  double measure_distance(double value) const { return std::max(minimum - value, value - maximum); }
};

LandValueLocator::LandValueLocator(const OceanFieldType& type, const TargetGrid& grid,
                                   const WaterMask& water, const RegriddedField& masked,
                                   const RegriddedField& unmasked, double value,
                                   std::span<const SelectedRecord> records)
    : type_(type),
      grid_(grid),
      water_(water),
      masked_(masked),
      unmasked_(unmasked),
      value_(value),
      records_(records),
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

// From the range of the other values in the cell and beside it. It is NaN without any.
double LandValueLocator::measure_distance_from_neighbours(size_t index,
                                                          bool includes_levels) const {
  ValueRange range;
  range.add_value(masked_.values[index]);
  for (const size_t neighbour : list_neighbours(index)) range.add_value(masked_.values[neighbour]);
  if (includes_levels) {
    const size_t point = index % water_.size(), stride = columns_.size();
    if (point >= stride) range.add_value(masked_.values[index - stride]);
    if (point + stride < water_.size()) range.add_value(masked_.values[index + stride]);
  }
  return range.measure_distance(value_);
}

double LandValueLocator::get_known_value(size_t index) const {
  return (is_open_water(index) ? unmasked_ : masked_).values[index];
}

// A flux equals the value exactly only where it is cut off there, as sunlight is at night. That
// needs the value among the nearest known fluxes, or a record that lies on one side of it, and
// comes as near to it as a sunrise explains. `record_range` is that of the record's known fluxes.
LandValueLocator::Verdict LandValueLocator::judge_flux(size_t index,
                                                       const ValueRange& record_range) const {
  bool has_known_value = false;
  const int64_t nx = std::ssize(grid_[kLongitude]), ny = std::ssize(grid_[kLatitude]);
  const auto point = static_cast<int64_t>(index % water_.size());
  const auto measure_range = [&](int64_t radius) {
    ValueRange range;
    for (int64_t y = std::max<int64_t>(point / nx - radius, 0);
         y < std::min(point / nx + radius + 1, ny); ++y) {
      for (int64_t x = std::max<int64_t>(point % nx - radius, 0);
           x < std::min(point % nx + radius + 1, nx); ++x) {
        const double flux = get_known_value(index - point + y * nx + x);
        range.add_value(flux);
        has_known_value |= flux == value_;
      }
    }
    return range;
  };
  int64_t radius = 1;
  while (radius < std::max(nx, ny) && measure_range(radius).is_empty()) radius *= 2;
  const ValueRange range = measure_range(2 * radius + 1);
  double cell_degrees = 0;
  for (const AxisKind kind : {kLongitude, kLatitude}) {
    if (grid_[kind].size() > 1)
      cell_degrees = std::max(cell_degrees, grid_[kind][1] - grid_[kind][0]);
  }
  if (range.is_empty() || has_known_value) return Verdict::kPlausible;
  const bool is_daily = records_[index / water_.size()].get_interval_s() >= kSecondsPerDay;
  const double sunrise_change =
      (is_daily ? kMaxPolarGradientWM2PerDegree : kMaxSunriseGradientWM2PerDegree) * cell_degrees *
      static_cast<double>(radius);
  const double distance = range.measure_distance(value_);
  if (record_range.measure_distance(value_) < 0 || distance > sunrise_change)
    return Verdict::kImplausible;
  if (distance <= record_range.maximum - record_range.minimum) return Verdict::kPlausible;
  // An almost uniform flux has no sunrise, unless it is that of the few cells that are lit.
  const bool may_be_dark = is_daily && get_absolute_latitude(index) > kPolarCircleDegrees;
  return may_be_dark ? Verdict::kUndecided : Verdict::kImplausible;
}

LandValueLocator::Verdict LandValueLocator::judge_value(size_t index,
                                                        const ValueRange& record_range) const {
  if (type_.quantity == Quantity::kHeatFlux) return judge_flux(index, record_range);
  if (type_.quantity != Quantity::kTemperature) return Verdict::kImplausible;
  const double distance = measure_distance_from_neighbours(index, /*includes_levels=*/true);
  if (distance <= kMaxUnconfirmedJumpK) return Verdict::kPlausible;
  const bool may_be_frozen = !type_.has_depth && std::abs(value_) <= kMaxLandValueJumpK &&
                             get_absolute_latitude(index) >= kMinIceLatitudeDegrees;
  return std::isnan(distance) && may_be_frozen ? Verdict::kUndecided : Verdict::kImplausible;
}

double LandValueLocator::get_absolute_latitude(size_t index) const {
  return std::abs(grid_[kLatitude][columns_[index % columns_.size()] / grid_[kLongitude].size()]);
}

std::string LandValueLocator::format_position(size_t index) const {
  return format_point(type_, grid_, index % water_.size());
}

bool LandValueLocator::is_data(size_t index) const {
  if (type_.has_depth && type_.quantity == Quantity::kTemperature) {
    // The file's floor may lie above the job's, so only another value below confirms water.
    const size_t end_index = index - index % water_.size() + water_.size();
    for (size_t below = index + columns_.size(); below < end_index; below += columns_.size()) {
      if (!contains_value(below) && !std::isnan(masked_.values[below])) return true;
    }
    return false;
  }
  if (is_open_water(index)) return true;
  // A patch of the value may reach from open water to the coast.
  return consists_of_value(index) &&
         std::ranges::any_of(list_neighbours(index), [&](size_t neighbour) {
           return is_open_water(neighbour) && consists_of_value(neighbour);
         });
}

Result<void> LandValueLocator::restore_record(size_t first_index, std::span<double> values) const {
  // As the sunlight of a night.
  const bool is_uniform_flux =
      type_.quantity == Quantity::kHeatFlux &&
      std::ranges::all_of(std::span(masked_.valid_fractions).subspan(first_index, water_.size()),
                          [](float fraction) { return fraction == 0; });
  ValueRange range, other_range;
  for (size_t index = first_index; index < first_index + water_.size(); ++index) {
    range.add_value(get_known_value(index));
    other_range.add_value(masked_.values[index]);
  }
  std::vector<size_t> plausible_indexes;
  std::optional<size_t> land_index, undecided_index;
  for (size_t index = first_index; index < first_index + water_.size(); ++index) {
    if (water_[index - first_index].wet_fraction == 0 || std::isnan(unmasked_.values[index]) ||
        !contains_value(index) || !(is_open_water(index) || std::isnan(masked_.values[index]))) {
      continue;
    }
    if (is_uniform_flux || is_data(index)) {
      values[index] = unmasked_.values[index];
      if (type_.quantity == Quantity::kTemperature &&
          measure_distance_from_neighbours(index, /*includes_levels=*/true) > kMaxLandValueJumpK) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the land_value occurs in the job's water at {}, over {:g} K from the "
                          "temperatures around it, so the file has land there; expected the key "
                          "missing_value instead",
                          format_position(index), kMaxLandValueJumpK);
      }
      if (type_.quantity == Quantity::kTemperature &&
          (other_range.is_empty() || other_range.measure_distance(value_) > kMaxTemperatureJumpK)) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the land_value fills the job's water at {}, and no other temperature "
            "lies within {:g} K, so the file has land there, or that sea is frozen. {}",
            format_position(index), kMaxTemperatureJumpK, kUndecidedValueAdvice);
      }
    } else if (type_.quantity == Quantity::kSpeed) {
      values[index] = 0;  // It means the same as a missing value, and may differ between records.
    } else if (const Verdict verdict = judge_value(index, range); verdict == Verdict::kPlausible) {
      plausible_indexes.push_back(index);
    } else {
      (verdict == Verdict::kUndecided ? undecided_index : land_index) = index;
    }
  }
  if (undecided_index && !land_index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the job's water at {} has the land_value, and no other value shows whether "
                      "that sea is frozen or dark, or the file's land. {}",
                      format_position(*undecided_index), kUndecidedValueAdvice);
  }
  // A file without land in the job's water has the job's coast and floor.
  if (!land_index) {
    for (const size_t index : plausible_indexes) values[index] = unmasked_.values[index];
  } else if (type_.has_depth && !plausible_indexes.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "in the job's water, the land_value seems to mark land at {}, but may be a "
                      "temperature at {}. Replace the key land_value: missing_value with that "
                      "value makes all such cells missing, and missing_value = [] makes them data",
                      format_position(*land_index), format_position(plausible_indexes.front()));
  }
  return {};
}

Result<RegriddedField> LandValueLocator::restore_water_values() const {
  RegriddedField result = masked_;
  for (size_t first_index = 0; first_index < result.values.size(); first_index += water_.size())
    RETURN_IF_ERROR(restore_record(first_index, result.values));
  return result;
}

SeriesLand LandValueLocator::locate_islands(double min_step) const {
  std::vector<SeriesLand::Point> points(water_.size());
  for (size_t first_index = 0; first_index < masked_.values.size(); first_index += water_.size()) {
    const bool has_missing_value =
        std::ranges::any_of(std::span(unmasked_.values).subspan(first_index, water_.size()),
                            [](double value) { return std::isnan(value); });
    if (has_missing_value) return {};
    for (size_t index = 0; index < points.size(); ++index) {
      SeriesLand::Point& point = points[index];
      point.is_constant &= water_[index].wet_fraction > 0 && contains_value(first_index + index);
      point.is_implausible |=
          point.is_constant && measure_distance_from_neighbours(
                                   first_index + index, /*includes_levels=*/false) > min_step;
    }
  }
  return SeriesLand(std::move(points));
}

std::optional<std::string> LandValueLocator::find_isolated_temperature() const {
  if (type_.quantity != Quantity::kTemperature) return std::nullopt;
  // Sparse observations, as on a coast, may differ that much from the few beside them.
  const auto is_complete = [&](size_t index) { return unmasked_.valid_fractions[index] == 1; };
  for (size_t index = 0; index < masked_.values.size(); ++index) {
    if (consists_of_value(index) && is_complete(index) &&
        water_[index % water_.size()].wet_fraction > 0 &&
        measure_distance_from_neighbours(index, /*includes_levels=*/false) > kMaxTemperatureJumpK &&
        std::ranges::all_of(list_neighbours(index), is_complete)) {
      return format_position(index);
    }
  }
  return std::nullopt;
}

}  // namespace parareal::netcdf
