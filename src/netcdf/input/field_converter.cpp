#include "netcdf/input/field_converter.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "netcdf/file/conventions.h"
#include "netcdf/file/value_mask.h"
#include "netcdf/input/field_regridder.h"
#include "netcdf/input/zero_fill.h"

namespace parareal::netcdf {
namespace {

Interval convert_to_file_units(Interval range, const UnitConversion& conversion) {
  const double scale = conversion.divisor / conversion.multiplier;
  const auto [minimum, maximum] = std::minmax(
      {(range.first - conversion.offset) * scale, (range.last - conversion.offset) * scale});
  return {minimum, maximum};
}

class FieldConverter {
 public:
  FieldConverter(const OceanField& field, std::span<const SelectedRecord> records,
                 const TargetGrid& grid, std::string units, UnitConversion conversion)
      : field_(field),
        records_(records),
        grid_(grid),
        units_(std::move(units)),
        conversion_(conversion),
        mask_(field.source.get_variable(), field.options,
              convert_to_file_units(field.type.realistic_range, conversion)) {
    // 0 K is a fill value.
    if (field.type.plausible_range.contains(conversion.convert(0))) return;
    mask_.add_missing_value(0);
    zero_ = -conversion.offset;
  }

  // Land becomes missing, so that mountains do not enter the mean depth of a coastal cell.
  Result<RegriddedField> read_water_depths() {
    const Result<double> sign = determine_depth_sign();
    RETURN_IF_ERROR(sign);
    bool has_ocean = false;
    Result<RegriddedField> depths = read_values([&, factor = *sign](double& value) {
      value = factor * value > 0 ? factor * value : std::numeric_limits<double>::quiet_NaN();
      has_ocean |= value > 0;
    });
    if (!depths || has_ocean) return depths;
    return make_error(ErrorCode::kInvalidArgument,
                      "read as positive = \"{}\", the region has no point below sea level; check "
                      "model.region and the key `positive`",
                      *sign > 0 ? "down" : "up");
  }

  Result<RegriddedField> read_water_property(const WaterMask& water) {
    Result<RegriddedField> with_zeros = read_values([](double) {});
    if (!with_zeros || !has_zero_ || field_.options.missing_values) return with_zeros;
    // Melting ice has 273.15 K, so a large share of that value is no evidence.
    const bool has_declared_land = has_missing_value_ || zero_ != 0;
    mask_.add_missing_value(zero_);
    Result<RegriddedField> without_zeros = read_values([](double) {});
    RETURN_IF_ERROR(without_zeros);
    return remove_zeros_on_land(*std::move(with_zeros), *std::move(without_zeros), water,
                                field_.type.quantity, has_declared_land, zero_,
                                field_.options.uses_earlier_rules);
  }

 private:
  // Calls `adjust` with a reference to each of the file's values, in the model's units.
  template <typename Adjustment>
  Result<RegriddedField> read_values(const Adjustment& adjust) {
    return regrid_records(field_, records_, grid_, [&](std::span<double> values) -> Result<void> {
      RETURN_IF_ERROR(mask_.mask_values(values));
      RETURN_IF_ERROR(convert_units(values));
      std::ranges::for_each(values, adjust);
      return {};
    });
  }

  Result<void> convert_units(std::span<double> values) {
    const auto [minimum, maximum] = field_.type.plausible_range;
    for (double& value : values) {
      has_missing_value_ |= std::isnan(value);
      if (std::isnan(value)) continue;
      has_zero_ = has_zero_ || mask_.is_stored_as(value, zero_);
      const double converted_value = conversion_.convert(value);
      if (converted_value < minimum || converted_value > maximum) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the value {:g} with units=\"{}\" is implausible; expected {} to {} {}: "
                          "check the attributes units, _FillValue and scale_factor, or set the "
                          "input's key `units` or `missing_value`",
                          value, units_, minimum, maximum, field_.type.units);
      }
      value = converted_value;
    }
    return {};
  }

  Result<double> determine_depth_sign() {
    if (const std::optional<double> sign =
            find_depth_sign(field_.source.get_variable(), field_.options))
      return *sign;
    bool has_negative_value = false, has_positive_value = false;
    RETURN_IF_ERROR(read_values([&](double value) {
      has_negative_value |= value < 0;
      has_positive_value |= value > 0;
    }));
    if (!has_negative_value) return 1;
    if (!has_positive_value) return -1;
    return make_error(ErrorCode::kInvalidArgument,
                      "the values have both signs and no attribute says whether they are depths or "
                      "elevations; set positive = \"down\" or \"up\"");
  }

  const OceanField& field_;
  std::span<const SelectedRecord> records_;
  const TargetGrid& grid_;
  std::string units_;
  UnitConversion conversion_;
  ValueMask mask_;
  double zero_ = 0;  // In the file's units. A conversion to K turns zeros on land into 273.15.
  bool has_zero_ = false;
  bool has_missing_value_ = false;
};

// `cdo divc` keeps the attribute `units`, and a second division would remove the flux.
Result<void> check_accumulations(const OceanField& field, std::span<const double> fluxes,
                                 double period_s) {
  double max_energy = 0;
  for (const double flux : fluxes) max_energy = std::fmax(max_energy, std::abs(flux) * period_s);
  if (max_energy == 0 || !field.type.plausible_range.contains(max_energy)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the attribute `units` says J/m^2, but no value exceeds {:g} in magnitude, as "
                    "after a division by the accumulation time; set units = \"W/m^2\" or \"J/m^2\"",
                    max_energy);
}

}  // namespace

Result<ConvertedRecords> convert_records(const OceanField& field,
                                         std::span<const SelectedRecord> records,
                                         const TargetGrid& grid, const WaterMask& water) {
  const Variable& variable = field.source.get_variable();
  const std::string units = get_units(variable, field.options);
  Result<UnitConversion> conversion = parse_units(field.type.quantity, units);
  if (!conversion) {
    return make_error(ErrorCode::kInvalidArgument, "{}; the input's key `units` overrides the file",
                      conversion.error().message);
  }
  if (conversion->is_accumulated) {
    const Result<double> period_s =
        find_accumulation_period_s(variable, field.options, records[0].period_s);
    RETURN_IF_ERROR(period_s);
    conversion->divisor *= *period_s;
  }
  if (field.type.quantity == Quantity::kHeatFlux) {
    const Result<double> sign = find_flux_sign(variable, field.options);
    RETURN_IF_ERROR(sign);
    conversion->multiplier *= *sign;
  }
  FieldConverter converter(field, records, grid, units, *conversion);
  Result<RegriddedField> result = field.type.quantity == Quantity::kLength
                                      ? converter.read_water_depths()
                                      : converter.read_water_property(water);
  RETURN_IF_ERROR(result);
  if (conversion->is_accumulated && field.options.units.empty()) {
    RETURN_IF_ERROR(check_accumulations(field, result->values, conversion->divisor));
  }
  const double max_magnitude = field.type.realistic_range.last + std::abs(conversion->offset);
  return ConvertedRecords{
      *std::move(result),
      variable.get_packing_error() * std::abs(conversion->multiplier) / conversion->divisor +
          std::numeric_limits<float>::epsilon() * max_magnitude};
}

}  // namespace parareal::netcdf
