#include "netcdf/conventions.h"

#include <boost/algorithm/string/replace.hpp>
#include <sstream>
#include <utility>

#include "common/calendar.h"
#include "netcdf/text.h"
#include "netcdf/units.h"

namespace parareal::netcdf {
namespace {

// Older downloads have no GRIB attributes, and arithmetic drops the global ones.
bool is_ecmwf_flux(const Variable& variable, const InputOptions& options) {
  const std::string units = variable.get_text_attribute("units");
  const std::string origin = normalize_spelling(
      variable.get_text_attribute("GRIB_centre") + variable.get_global_attribute("GRIB_centre") +
      variable.get_global_attribute("institution") + variable.get_global_attribute("history"));
  return parse_units(Quantity::kHeatFlux, get_units(variable, options)) &&
         (units == "J m**-2" ||
          contains_any(origin, {"ecmf", "ecmwf", "europeancentre", "gribtonetcdf"}) ||
          !variable.get_numeric_attribute("GRIB_paramId").empty() ||
          !variable.get_text_attribute("GRIB_shortName").empty() ||
          is_one_of(normalize_spelling(variable.get_name()),
                    {"slhf", "sshf", "ssr", "str", "mslhf", "msshf", "msnswrf", "msnlwrf"}) ||
          is_one_of(variable.get_text_attribute("long_name"),
                    {"Surface latent heat flux", "Surface sensible heat flux",
                     "Surface net thermal radiation"}));
}

// Returns the last method of the time axis in cell_methods, whose entries have the form
// "name: [name: ...] method" (CF 1.9 section 7.3).
std::string find_time_cell_method(const Variable& variable, const std::string& time_name = "time") {
  std::istringstream words(
      boost::replace_all_copy(variable.get_text_attribute("cell_methods"), ":", ": "));
  std::string method;
  bool is_time_entry = false;
  for (std::string word; words >> word;) {
    word = normalize_spelling(word);
    if (word.ends_with(':')) {
      is_time_entry |= word.ends_with("time:") || word == normalize_spelling(time_name) + ":";
    } else if (std::exchange(is_time_entry, false)) {
      method = word.substr(0, word.find_first_of("(,;"));
    }
  }
  return method;
}

// cfgrib gives a forecast this dimension. Its accumulations run from the start of the forecast.
bool has_forecast_steps(const Variable& variable) {
  return std::ranges::count(variable.get_dimensions(), "step", &Dimension::name) > 0;
}

// Selecting a variable with xarray drops the bounds and keeps the attribute that names them.
bool has_lost_bounds(const Variable& time) {
  return !time.get_text_attribute("bounds").empty() && !time.find_bounds_variable("bounds");
}

std::optional<double> find_positive_direction(const Variable& variable,
                                              const InputOptions& options) {
  for (const std::string& direction :
       {options.positive, variable.get_normalized_attribute("positive")}) {
    if (is_one_of(direction, {"up", "down"})) return direction == "up" ? -1 : 1;
  }
  return std::nullopt;
}

}  // namespace

std::string get_units(const Variable& variable, const InputOptions& options) {
  return options.units.empty() ? variable.get_text_attribute("units") : options.units;
}

bool is_accumulated(const Variable& variable, const InputOptions& options) {
  const Result<UnitConversion> flux =
      parse_units(Quantity::kHeatFlux, get_units(variable, options));
  return flux && flux->is_accumulated;
}

TimeMethod identify_time_method(const Variable& variable, const Variable& time,
                                const InputOptions& options) {
  const std::string cell_method = find_time_cell_method(variable, time.get_name());
  const std::string step_type = variable.get_normalized_attribute("GRIB_stepType");
  if (cell_method == "point") return TimeMethod::kInstant;
  if (has_forecast_steps(variable) && is_one_of(step_type, {"avg", "accum"})) {
    return TimeMethod::kMean;
  }
  if (step_type == "instant" ||
      variable.get_normalized_attribute("long_name").starts_with("instantaneous")) {
    return cell_method.empty() ? TimeMethod::kGribInstant : TimeMethod::kMean;
  }
  if (is_one_of(step_type, {"avg", "accum"}) || is_accumulated(variable, options) ||
      is_ecmwf_flux(variable, options)) {
    return TimeMethod::kMeanBeforeStamp;
  }
  const bool is_mean = !cell_method.empty() || step_type.starts_with("avg") ||
                       has_lost_bounds(time) ||
                       contains_any(variable.get_normalized_attribute("long_name"),
                                    {"lymean", "timemean", "meansurface"});
  return is_mean ? TimeMethod::kMean : TimeMethod::kUndeclared;
}

bool is_declared_climatology(const Variable& variable, const Variable& time) {
  const std::string methods = variable.get_normalized_attribute("cell_methods");
  if (contains_any(methods, {"overyears"})) return true;
  // Statistics over the days of one year also use `climatology` (CF 1.9 section 7.4).
  if (time.has_attribute("climatology")) return !contains_any(methods, {"overdays"});
  // `cdo ydaymean` leaves no other trace. The second operators apply its result to a dated series.
  const std::string history = variable.get_global_attribute("history");
  return time.has_attribute("modulo") || time.has_attribute("climo_period") ||
         (contains_any(history,
                       {"ydaymean", "ydayavg", "ymonmean", "ymonavg", "yseasmean", "yseasavg"}) &&
          !contains_any(history, {"add ", "sub ", "mul ", "div "}));
}

StampConvention identify_stamp_convention(const Variable& variable, const Variable& time) {
  // The monthly means of ECMWF, and the means of NOAA's Physical Sciences Laboratory.
  if (is_one_of(variable.get_normalized_attribute("GRIB_stepType"), {"avgad", "avgid", "avgua"}) ||
      time.has_attribute("avg_period")) {
    return StampConvention::kStart;
  }
  return has_lost_bounds(time) ? StampConvention::kLostBounds : StampConvention::kUnknown;
}

Result<double> find_accumulation_period_s(const Variable& variable, const InputOptions& options,
                                          double record_period_s) {
  if (options.period_s) return *options.period_s;
  // A mean of accumulations keeps their period, which its time axis no longer shows.
  const std::string cell_method = find_time_cell_method(variable);
  if (variable.get_normalized_attribute("GRIB_stepType") == "avgad" && cell_method != "sum") {
    return kSecondsPerDay;
  }
  if (record_period_s > 0 && is_one_of(cell_method, {"", "sum"}) && !has_forecast_steps(variable)) {
    return record_period_s;
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "units=\"{}\" must be divided by the accumulation time, which the file does not "
      "give; set period_s to it: 3600 for ERA5's hourly data, and 86400 for its "
      "monthly means. Totals since the start of a forecast must be differenced first",
      get_units(variable, options));
}

Result<double> find_flux_sign(const Variable& variable, const InputOptions& options) {
  if (const std::optional<double> sign = find_positive_direction(variable, options)) return *sign;
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  if (contains_any(standard_name, {"downward"})) return 1;
  std::string cause = "no attribute gives the direction of the flux";
  if (contains_any(standard_name, {"upward"})) {
    if (!is_ecmwf_flux(variable, options)) return -1;
    // ECMWF publishes these fluxes in J/m^2. A conversion to W/m^2 may also have changed the sign.
    if (is_accumulated(variable, options)) return 1;
    cause = fmt::format(
        "standard_name=\"{}\" contradicts the origin of the flux, because ECMWF's fluxes are "
        "positive downward",
        variable.get_text_attribute("standard_name"));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{}; set positive = \"down\" if a positive value warms the ocean, and "
                    "otherwise \"up\"",
                    cause);
}

std::optional<double> find_depth_sign(const Variable& variable, const InputOptions& options) {
  if (const std::optional<double> sign = find_positive_direction(variable, options)) return sign;
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  if (standard_name.starts_with("seafloordepth")) return 1;
  if (contains_any(standard_name, {"altitude", "height"}) ||
      contains_any(variable.get_normalized_attribute("long_name"),
                   {"relief", "elevation", "altitude"})) {
    return -1;
  }
  return std::nullopt;
}

}  // namespace parareal::netcdf
