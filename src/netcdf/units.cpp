#include "netcdf/units.h"

#include <optional>

#include "netcdf/text.h"

namespace parareal::netcdf {
namespace {

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<UnitConversion> parse_temperature(std::string_view text) {
  for (const std::string_view prefix : {"degrees", "degree", "deg", "°"}) {
    if (remove_prefix(text, prefix)) break;
  }
  if (is_one_of(text, {"c", "celsius", "celcius", "centigrade", "℃"})) return UnitConversion{};
  if (is_one_of(text, {"k", "kelvin", "kelvins"})) return UnitConversion{.offset = -273.15};
  if (is_one_of(text, {"f", "fahrenheit"})) return UnitConversion{5, 9, -160.0 / 9};
  return std::nullopt;
}

std::optional<UnitConversion> parse_length(std::string_view text) {
  const auto is_metre = [](std::string_view name) {
    return is_one_of(name, {"m", "meter", "meters", "metre", "metres"});
  };
  const auto has_prefix = [&](std::string_view symbol, std::string_view name) {
    std::string_view rest = text;
    return (remove_prefix(rest, name) || remove_prefix(rest, symbol)) && is_metre(rest);
  };
  if (is_metre(text)) return UnitConversion{};
  if (has_prefix("k", "kilo")) return UnitConversion{.multiplier = 1000};
  if (has_prefix("c", "centi")) return UnitConversion{.divisor = 100};
  if (has_prefix("m", "milli")) return UnitConversion{.divisor = 1000};
  return std::nullopt;
}

std::optional<UnitConversion> parse_speed(std::string_view text) {
  for (const std::string_view suffix :
       {"/s", "/sec", "/second", "s-1", "sec-1", "second-1", "persecond", "persec"}) {
    if (text.ends_with(suffix)) return parse_length(text.substr(0, text.size() - suffix.size()));
  }
  return std::nullopt;
}

std::optional<UnitConversion> parse_heat_flux(std::string_view text) {
  for (const std::string_view prefix : {"watts", "watt", "w"}) {
    if (remove_prefix(text, prefix) &&
        is_one_of(text, {"/m2", "/m²", "m-2", "/meter2", "meter-2", "/metre2", "metre-2"})) {
      return UnitConversion{};
    }
  }
  return std::nullopt;
}

Result<UnitConversion> require_conversion(const std::optional<UnitConversion>& conversion,
                                          const std::string& units, std::string_view expected) {
  if (conversion) return *conversion;
  return make_error(ErrorCode::kInvalidArgument, "units=\"{}\"; expected {}", units, expected);
}

}  // namespace

Result<UnitConversion> parse_units(Quantity quantity, const std::string& units) {
  const std::string text = normalize_spelling(units);
  if (quantity == Quantity::kTemperature) {
    return require_conversion(parse_temperature(text), units, "a temperature in degC, K or degF");
  }
  if (quantity == Quantity::kLength) {
    return require_conversion(parse_length(text), units, "a length in m, km, cm or mm");
  }
  if (quantity == Quantity::kHeatFlux) {
    return require_conversion(parse_heat_flux(text), units, "a heat flux in W/m^2");
  }
  return require_conversion(parse_speed(text), units, "a speed in m/s, cm/s or mm/s");
}

}  // namespace parareal::netcdf
