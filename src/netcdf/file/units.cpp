#include "netcdf/file/units.h"

#include <boost/algorithm/string/replace.hpp>
#include <optional>
#include <regex>

#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<UnitConversion> parse_temperature(std::string_view text) {
  for (const std::string_view prefix : {"degrees", "degree", "deg", "°", /* Latin-1 */ "\xb0"}) {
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

std::optional<UnitConversion> parse_heat_flux(const std::string& text) {
  static const std::string kMetre = "m(et(er|re)s?)?";
  static const std::string kSecond = "s(ec(onds?)?)?";
  static const std::string kPerArea =
      fmt::format("((/|per)({0}(2|squared)|sq(uare)?{0})|{0}-2)", kMetre);
  static const std::string kPerTime = fmt::format("((/|per){0}|{0}-1)", kSecond);
  static const std::regex kFlux(
      fmt::format("(w|watts?){0}|(j|joules?)({0}{1}|{1}{0}|/m2s|/sm2)", kPerArea, kPerTime));
  static const std::regex kEnergy(
      fmt::format("(j|joules?|(w|watt){1}){0}|wm-2s", kPerArea, kSecond));
  // std::regex recurses once per character.
  if (text.size() > 100) return std::nullopt;
  if (std::regex_match(text, kFlux)) return UnitConversion{};
  if (std::regex_match(text, kEnergy)) return UnitConversion{.is_accumulated = true};
  return std::nullopt;
}

// Also removes typography: "W·m⁻²", "W m^{-2}" and "W m-2" give the same text.
std::string normalize_units(std::string units) {
  for (const auto& [symbol, replacement] :
       std::initializer_list<std::pair<const char*, const char*>>{{"⁻", "-"},
                                                                  {"−", "-"},
                                                                  {"–", "-"},
                                                                  {"¹", "1"},
                                                                  {"²", "2"},
                                                                  {"·", ""},
                                                                  {"⋅", ""},
                                                                  {"\u00a0", ""}}) {
    boost::replace_all(units, symbol, replacement);
  }
  std::erase_if(units, [](char character) {
    return std::string_view("(){}[]$").find(character) != std::string_view::npos;
  });
  return normalize_spelling(std::move(units));
}

Result<UnitConversion> require_conversion(const std::optional<UnitConversion>& conversion,
                                          const std::string& units, std::string_view expected) {
  if (conversion) return *conversion;
  return make_error(ErrorCode::kInvalidArgument, "units=\"{}\"; expected {}", units, expected);
}

}  // namespace

Result<UnitConversion> parse_units(Quantity quantity, const std::string& units) {
  const std::string text = normalize_units(units);
  if (quantity == Quantity::kTemperature) {
    return require_conversion(parse_temperature(text), units, "a temperature in degC, K or degF");
  }
  if (quantity == Quantity::kLength) {
    return require_conversion(parse_length(text), units, "a length in m, km, cm or mm");
  }
  if (quantity == Quantity::kHeatFlux) {
    return require_conversion(parse_heat_flux(text), units,
                              "a heat flux in W/m^2, or its accumulation in J/m^2");
  }
  return require_conversion(parse_speed(text), units, "a speed in m/s, cm/s or mm/s");
}

}  // namespace parareal::netcdf
