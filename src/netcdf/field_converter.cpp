#include "netcdf/field_converter.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "netcdf/chunked_regrid.h"
#include "netcdf/text.h"
#include "netcdf/value_mask.h"
#include "netcdf/zero_fill.h"

namespace parareal::netcdf {
namespace {

// Returns 1 if values are positive down, -1 if up, and nothing if no key or attribute says which.
std::optional<double> find_declared_sign(const OceanField& field) {
  const auto get_attribute = [&](const char* name) {
    return normalize_spelling(field.source.get_variable().get_text_attribute(name));
  };
  for (const std::string& direction : {field.options.positive, get_attribute("positive")}) {
    if (is_one_of(direction, {"up", "down"})) return direction == "up" ? -1 : 1;
  }
  const std::string standard_name = get_attribute("standard_name");
  if (field.type.quantity == Quantity::kHeatFlux) {
    if (contains_any(standard_name, {"downward"})) return 1;
    return contains_any(standard_name, {"upward"}) ? std::optional(-1.0) : std::nullopt;
  }
  if (standard_name.starts_with("seafloordepth")) return 1;
  if (contains_any(standard_name, {"altitude", "height"}) ||
      contains_any(get_attribute("long_name"), {"relief", "elevation", "altitude"})) {
    return -1;
  }
  return std::nullopt;
}

class FieldConverter {
 public:
  FieldConverter(const OceanField& field, const GridWeights& weights, std::string units,
                 UnitConversion conversion)
      : field_(field),
        weights_(weights),
        units_(std::move(units)),
        conversion_(conversion),
        mask_(field.source.get_variable(), field.options,
              [conversion, range = field.type.realistic_range](double value) {
                const bool is_flag =
                    value == 0 || std::abs(value) == 999 || std::abs(value) == 9999;
                return !is_flag && range.contains(conversion.convert(value));
              }) {
    // 0 K is a fill value.
    if (!field.type.plausible_range.contains(conversion.convert(0))) mask_.add_missing_value(0);
  }

  Warnings get_mask_warnings() const { return mask_.get_warnings(); }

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

  // Zeros that stand for land become missing, so that they do not enter coastal means.
  Result<RegriddedField> read_water_property(const RegriddedField* bathymetry,
                                             std::span<const double> depths_m, Warnings& warnings) {
    Result<RegriddedField> with_zeros = read_values([](double) {});
    if (!with_zeros || !has_zero_ || field_.options.missing_values) return with_zeros;
    mask_.add_missing_value(0);
    Result<RegriddedField> without_zeros = read_values([](double) {});
    RETURN_IF_ERROR(without_zeros);
    const ZeroComparison comparison{*with_zeros, *without_zeros};
    const bool is_temperature = field_.type.quantity == Quantity::kTemperature;
    if (bathymetry != nullptr && comparison.are_zeros_on_land(*bathymetry, depths_m)) {
      if (is_temperature) {
        warnings.emplace_back(
            "the file has the value 0 where the bathymetry has no water, so every 0 counts as "
            "missing; missing_value = 0 confirms this, and missing_value = [] keeps the zeros");
      }
      return without_zeros;
    }
    // Measured temperatures, also when rounded to 0.01 K, have far fewer zeros.
    constexpr double kSuspiciousZeroShare = 0.01;
    if (const double share = comparison.compute_zero_share();
        is_temperature && share > kSuspiciousZeroShare && share < 1) {
      warnings.push_back(
          fmt::format("{:.0f}% of the values are exactly 0 and count as water; if they stand for "
                      "land, set missing_value = 0, and otherwise missing_value = []",
                      100 * share));
    }
    return with_zeros;
  }

 private:
  // Calls `adjust` with a reference to each of the file's values, in the model's units.
  template <typename Adjustment>
  Result<RegriddedField> read_values(const Adjustment& adjust) {
    return regrid_in_chunks(field_.source, weights_, [&](std::span<double> values) -> Result<void> {
      mask_.mask_values(values);
      RETURN_IF_ERROR(convert_units(values));
      std::ranges::for_each(values, adjust);
      return {};
    });
  }

  Result<void> convert_units(std::span<double> values) {
    const auto [minimum, maximum] = field_.type.plausible_range;
    for (double& value : values) {
      if (std::isnan(value)) continue;
      has_zero_ = has_zero_ || mask_.is_zero(value);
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
    if (const std::optional<double> sign = find_declared_sign(field_)) return *sign;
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
  const GridWeights& weights_;
  std::string units_;
  UnitConversion conversion_;
  ValueMask mask_;
  bool has_zero_ = false;
};

}  // namespace

Result<RegriddedField> convert_field_values(const OceanField& field, const GridWeights& weights,
                                            const RegriddedField* bathymetry,
                                            std::span<const double> depths_m, Warnings& warnings) {
  const std::string units = field.options.units.empty()
                                ? field.source.get_variable().get_text_attribute("units")
                                : field.options.units;
  Result<UnitConversion> conversion = parse_units(field.type.quantity, units);
  if (!conversion) {
    return make_error(ErrorCode::kInvalidArgument, "{}; the input's key `units` overrides the file",
                      conversion.error().message);
  }
  if (field.type.quantity == Quantity::kHeatFlux) {
    const std::optional<double> sign = find_declared_sign(field);
    if (!sign) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no attribute gives the direction of the flux; set positive = \"down\" if "
                        "a positive value warms the ocean, and otherwise \"up\"");
    }
    conversion->multiplier *= *sign;
  }
  FieldConverter converter(field, weights, units, *conversion);
  if (!field.type.has_depth) depths_m = {};
  Result<RegriddedField> result =
      field.type.quantity == Quantity::kLength
          ? converter.read_water_depths()
          : converter.read_water_property(bathymetry, depths_m, warnings);
  if (result &&
      std::ranges::all_of(result->values, [](double value) { return std::isnan(value); })) {
    result = make_error(ErrorCode::kInvalidArgument, "every value in the region is missing");
  }
  const Warnings mask_warnings = converter.get_mask_warnings();
  std::ranges::copy(mask_warnings, std::back_inserter(warnings));
  if (result || mask_warnings.empty()) return result;
  return make_error(result.error().code, "{} ({})", result.error().message,
                    fmt::join(mask_warnings, "; "));
}

}  // namespace parareal::netcdf
