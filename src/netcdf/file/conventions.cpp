#include "netcdf/file/conventions.h"

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <cstdlib>
#include <functional>
#include <map>
#include <regex>
#include <sstream>
#include <utility>

#include "common/calendar.h"
#include "netcdf/file/axis.h"
#include "netcdf/file/text.h"
#include "netcdf/file/units.h"

namespace parareal::netcdf {
namespace {

// The evidence that a heat flux follows ECMWF's conventions, by ascending strength.
enum class EcmwfEvidence { kNone, kFreeText, kLikely, kConclusive };

// Older downloads have no GRIB attributes, and arithmetic drops the global ones.
EcmwfEvidence find_ecmwf_evidence(const Variable& variable, const InputOptions& options) {
  if (!parse_units(Quantity::kHeatFlux, get_units(variable, options))) return EcmwfEvidence::kNone;
  std::string centre = variable.get_text_attribute("GRIB_centre");
  if (centre.empty()) centre = variable.get_global_attribute("GRIB_centre");
  const bool has_grib_units = variable.get_text_attribute("units") == "J m**-2";
  // The sensible, latent and thermal flux, which ECMWF's tables name "upward".
  const std::vector<double> parameter_ids = variable.get_numeric_attribute("GRIB_paramId");
  const bool has_parameter_id = std::ranges::any_of(
      parameter_ids, [](double id) { return id == 146 || id == 147 || id == 177; });
  if (centre.empty() ? has_grib_units || has_parameter_id : centre == "ecmf") {
    return EcmwfEvidence::kConclusive;
  }
  const std::string origin = normalize_spelling(variable.get_global_attribute("institution") + "," +
                                                variable.get_global_attribute("history"));
  if (has_grib_units || !parameter_ids.empty() || variable.has_attribute("GRIB_shortName") ||
      origin.starts_with("ecmwf") || origin.starts_with("europeancentre") ||
      contains_any(origin, {"gribtonetcdf"}) ||
      is_one_of(normalize_spelling(variable.get_name()),
                {"slhf", "sshf", "ssr", "str", "mslhf", "msshf", "msnswrf", "msnlwrf"}) ||
      is_one_of(variable.get_text_attribute("long_name"),
                {"Surface latent heat flux", "Surface sensible heat flux",
                 "Surface net thermal radiation"})) {
    return EcmwfEvidence::kLikely;
  }
  return contains_any(origin, {"ecmf", "ecmwf", "europeancentre"}) ? EcmwfEvidence::kFreeText
                                                                   : EcmwfEvidence::kNone;
}

// Returns the methods in cell_methods of the names that satisfy `is_time_name`. Its entries have
// the form "name: [name: ...] method" (CF 1.9 section 7.3).
std::vector<std::string> list_cell_methods(
    const Variable& variable, const std::function<bool(const std::string&)>& is_time_name) {
  std::istringstream words(
      boost::replace_all_copy(variable.get_text_attribute("cell_methods"), ":", ": "));
  std::vector<std::string> methods;
  bool is_time_entry = false;
  for (std::string word; words >> word;) {
    if (word.ends_with(':')) {
      is_time_entry |= is_time_name(word.substr(0, word.size() - 1));
    } else if (std::exchange(is_time_entry, false)) {
      methods.push_back(normalize_spelling(word.substr(0, word.find_first_of("(,;"))));
    }
  }
  return methods;
}

// Returns the last method of the time axis in cell_methods.
std::string find_time_cell_method(const Variable& variable, const Variable& time) {
  const auto methods = list_cell_methods(variable, [&](const std::string& text) {
    const std::string name = normalize_spelling(text);
    return name.ends_with("time") || name == normalize_spelling(time.get_name()) ||
           std::ranges::count(time.get_dimensions(), text, &Dimension::name) > 0;
  });
  return methods.empty() ? "" : methods.back();
}

// `ncks -A` moves the history of its source to this attribute.
constexpr const char* kAppendedHistoryName = "history_of_appended_files";

// Whether a word of the history is one of cdo's operators for a mean, such as "-monmean" for the
// prefix "mon".
bool has_cdo_mean(const Variable& variable, std::initializer_list<std::string_view> prefixes,
                  const char* attribute_name = "history") {
  std::istringstream words(variable.get_global_attribute(attribute_name));
  for (std::string word; words >> word;) {
    word = word.substr(0, word.find(','));
    if (word.starts_with('-')) word.erase(0, 1);
    for (const std::string_view prefix : prefixes) {
      if (word.starts_with(prefix) && is_one_of(word.substr(prefix.size()), {"mean", "avg"})) {
        return true;
      }
    }
  }
  return false;
}

bool has_cdo_time_mean(const Variable& variable, const char* attribute_name) {
  return has_cdo_mean(variable,
                      {"tim", "timsel", "run", "hour", "day", "mon", "seas", "year", "yearmon",
                       "dhour", "yhour", "yday", "ydrun", "ymon", "yseas"},
                      attribute_name);
}

std::string join_histories(const Variable& variable) {
  return variable.get_global_attribute("history") + " " +
         variable.get_global_attribute(kAppendedHistoryName);
}

bool has_cdo_attribute(const Variable& variable) {
  return !variable.get_global_attribute("CDI").empty() ||
         !variable.get_global_attribute("CDO").empty();
}

// Returns the history before the last operator that matches `pattern`, unless there is none or a
// later operator replaces its stamps. Later operators precede earlier ones in the history.
std::optional<std::string> find_history_before(const Variable& variable,
                                               const std::regex& pattern) {
  const std::string history = join_histories(variable);
  std::smatch match;
  if (!std::regex_search(history, match, pattern) ||
      contains_any(match.prefix().str(), {"settaxis,", "shifttime,", "setdate,", "setmon,",
                                          "inttime,", "intntime,", "timmean ", "yearmean "})) {
    return std::nullopt;
  }
  return " " + match.suffix().str();
}

bool has_off_centre_stamp_option(const Variable& variable) {
  return contains_any(join_histories(variable), {"timestat_date first", "timestat_date last"});
}

bool is_ecmwf_monthly_mean(const Variable& variable) {
  return is_one_of(variable.get_normalized_attribute("GRIB_stepType"), {"avgad", "avgid", "avgua"});
}

// Whether the history has a sum over months or a factor of days that no division cancels, as it
// does in the annual mean `divdpy -yearsum -muldpm`.
bool has_rescaled_months(const Variable& variable) {
  static const std::map<std::string, double> kFactors = {
      {"muldpm", 365.0 / 12}, {"divdpm", 12 / 365.0}, {"muldpy", 365},      {"divdpy", 1 / 365.0},
      {"seassum", 3},         {"yearsum", 12},        {"timsum", INFINITY}, {"timcumsum", INFINITY},
      {"ymonsum", INFINITY},  {"yseassum", INFINITY}};
  double factor = 1, divisor = 1;
  std::istringstream words(join_histories(variable));
  for (std::string word; words >> word;) {
    if (word.starts_with('-')) word.erase(0, 1);
    const std::string name = word.substr(0, word.find(','));
    const double argument = name == word ? 1 : std::strtod(&word[name.size() + 1], nullptr);
    if (kFactors.contains(name)) factor *= kFactors.at(name);
    if (is_one_of(name, {"timselsum", "runsum"})) factor *= argument;
    // Only a factor from the days of a week to those of a year can be a number of days.
    if (name == "mulc" && std::abs(argument) >= 7 && std::abs(argument) <= 366) {
      factor *= std::abs(argument);
    }
    if (name == "divc") divisor *= argument;
  }
  // The mean length of a year approximates each year, unlike that of a month.
  const double tolerance = std::abs(factor - 365) < 1 ? 1e-3 : 1e-9;
  return !(std::abs(factor - 1) < 1e-3 || std::abs(factor / divisor - 1) < tolerance);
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

bool is_ecmwf_flux(const Variable& variable, const InputOptions& options) {
  return find_ecmwf_evidence(variable, options) >= EcmwfEvidence::kLikely;
}

bool may_have_stale_cell_methods(const Variable& variable) {
  return has_cdo_time_mean(variable, "history");
}

bool has_cdo_mean_of_spacing(const Variable& variable, double spacing_days) {
  if (spacing_days == 0) return may_have_stale_cell_methods(variable);
  if (spacing_days < 27) return has_cdo_mean(variable, {"timsel", "day"});
  return spacing_days < 32
             ? has_cdo_mean(variable, {"timsel", "mon", "ymon"})
             : has_cdo_mean(variable, {"timsel", "mon", "seas", "yseas", "year", "yearmon"});
}

bool has_sampling_of_spacing(const Variable& variable, double spacing_days) {
  static const std::regex kInterpolation(R"(\bintn?time,)");
  static const std::regex kHoursOrStride(
      R"(\b(selhour,|seltime,|splithour)|,hour=|timestep[,=]\d+/-?\d+/(?!1\b)\d|)"
      R"(-d ?\w{0,16}time\w{0,16},[^ ,]{0,32},[^ ,]{0,32},(?!1\b)\d)");
  static const std::regex kDays(R"(\b(selday,|splitday)|,(day|dom)=)");
  const std::string history = join_histories(variable);
  static const std::regex kIndexList(R"(timestep[,=](\d{1,9}),(\d{1,9}))");
  const bool has_index_gap = std::any_of(
      std::sregex_iterator(history.begin(), history.end(), kIndexList), std::sregex_iterator(),
      [](const std::smatch& indexes) { return std::stoi(indexes[2]) > std::stoi(indexes[1]) + 1; });
  return std::regex_search(history, kInterpolation) ||
         (spacing_days > 0.99 && (has_index_gap || std::regex_search(history, kHoursOrStride))) ||
         (spacing_days > 27 && std::regex_search(history, kDays));
}

bool has_incomplete_cdo_history(const Variable& variable) {
  // `merge` keeps only the history of its first file.
  const auto has_merge = [](const std::string& text) {
    return contains_any(text, {" merge ", "-merge "});
  };
  if (has_merge(variable.get_global_attribute(kAppendedHistoryName)) ||
      has_cdo_time_mean(variable, kAppendedHistoryName))
    return true;
  const std::string history = variable.get_global_attribute("history");
  return has_cdo_attribute(variable) && (!contains_any(history, {"cdo "}) || has_merge(history));
}

bool has_cdo_history_without_sum(const Variable& variable) {
  const std::string history = join_histories(variable);
  return (has_cdo_attribute(variable) || contains_any(history, {"cdo "})) &&
         !contains_any(history, {"daysum", "monsum", "seassum", "yearsum", "timselsum"});
}

bool has_cdo_time_statistic(const Variable& variable) {
  return may_have_stale_cell_methods(variable) || has_incomplete_cdo_history(variable) ||
         contains_any(join_histories(variable), {"seassum", "yearsum", "timselsum", "runsum"});
}

int find_running_mean_count(const Variable& variable) {
  static const std::regex kRunningMean(R"([ -]run(?:mean|avg|sum),(\d{1,9}))");
  const std::string history = join_histories(variable);
  std::smatch match;
  return std::regex_search(history, match, kRunningMean) ? std::stoi(match[1]) : 0;
}

bool has_even_running_mean(const Variable& variable) {
  static const std::regex kStatistic(R"([ -]([a-z]{3,7})(?:mean|avg|sum)(?: |,(\d{1,9})))");
  const std::string history = join_histories(variable);
  bool has_running_mean = false;
  for (std::sregex_iterator match(history.begin(), history.end(), kStatistic), end; match != end;
       ++match) {
    if (match->str(1) == "run" && (*match)[2].matched) {
      if (std::stoi(match->str(2)) % 2 == 0) return true;
      has_running_mean = true;
    } else if (has_running_mean) {
      break;
    }
  }
  return false;
}

SeasonStamps identify_season_stamps(const Variable& variable) {
  static const std::regex kSeasonalClimatology(R"([ -]yseas(mean|avg) )");
  static const std::regex kSeasonalMean(R"([ -]seas(mean|avg) )");
  const std::optional<std::string> history = find_history_before(variable, kSeasonalClimatology);
  if (!history) return SeasonStamps::kNone;
  return std::regex_search(*history, kSeasonalMean) &&
                 !contains_any(join_histories(variable), {"timestat_date last"})
             ? SeasonStamps::kMiddleRecord
             : SeasonStamps::kLastRecord;
}

bool has_mean_of_month_starts(const Variable& variable, const Variable& time) {
  static const std::regex kMean(R"([ -](tim|timsel|run|seas|year|yearmon)(mean|avg)[ ,]|\bncra )");
  return (is_ecmwf_monthly_mean(variable) ||
          time.get_text_attribute("avg_period").starts_with("0000-01-00")) &&
         find_history_before(variable, kMean) &&
         !contains_any(join_histories(variable), {"timestat_date first"});
}

bool has_lost_bounds_of_cdo_mean(const Variable& variable, const Variable& time) {
  static const std::regex kMean(R"([ -](timsel|run|seas)(mean|avg)[ ,])");
  static const std::regex kMonthlyMean(R"([ -]y?mon(mean|avg) )");
  const std::optional<std::string> history = find_history_before(variable, kMean);
  const std::optional<std::string> monthly_history = find_history_before(variable, kMonthlyMean);
  return has_lost_bounds(time) && history && !has_off_centre_stamp_option(variable) &&
         (!monthly_history || monthly_history->size() < history->size());
}

bool has_mean_of_bounded_months(const Variable& variable) {
  static const std::regex kMean(R"([ -](tim|timsel|run|seas|year|yearmon)(mean|avg)[ ,])");
  return contains_any(find_history_before(variable, kMean).value_or(""), {"settbounds,mon"});
}

bool has_month_selection(const Variable& variable) {
  static const std::regex kSelection(
      R"([ -](selmon(th)?,\d{1,2}|selseas(on)?,\w{1,3}|splitmon|splitseas) |,month=\d{1,2} )");
  return find_history_before(variable, kSelection) && !has_off_centre_stamp_option(variable);
}

std::optional<MonthRange> find_averaged_months(const Variable& variable) {
  static const std::regex kAnySelection(R"([ -](selmon|selseas|select,|delete,))");
  static const std::regex kMean(R"([ -](tim|timsel|run|seas|year|yearmon)(mean|avg)[ ,])");
  static const std::regex kMonths(
      R"([ -]selmon(?:th)?,(\d{1,2})(?:/|(?:,\d{1,2}){0,10},)(\d{1,2}) )");
  static const std::regex kSeason(R"([ -]selseas(?:on)?,(DJF|MAM|JJA|SON) )");
  static const std::map<std::string, MonthRange> kSeasonMonths = {
      {"DJF", {12, 2}}, {"MAM", {3, 5}}, {"JJA", {6, 8}}, {"SON", {9, 11}}};
  const std::string history = join_histories(variable);
  std::smatch mean, selection;
  if (!find_history_before(variable, kMean) || !std::regex_search(history, mean, kMean) ||
      std::distance(std::sregex_iterator(history.begin(), history.end(), kAnySelection), {}) != 1 ||
      !is_one_of(mean.str(1), {"seas", "year", "yearmon"})) {
    return std::nullopt;
  }
  if (std::regex_search(history, selection, kSeason)) {
    return kSeasonMonths.at(selection.str(1));
  }
  if (!std::regex_search(history, selection, kMonths)) return std::nullopt;
  const MonthRange months{std::stoi(selection[1]), std::stoi(selection[2])};
  const bool is_season = months.first % 3 == 0 && months.last == (months.first + 2) % 12;
  return is_season || mean[1] != "seas" ? std::optional(months) : std::nullopt;
}

bool has_instants(const Variable& variable, const Variable& time) {
  return find_time_cell_method(variable, time) == "point";
}

TimeMethod identify_time_method(const Variable& variable, const Variable& time,
                                const InputOptions& options) {
  const std::string cell_method = find_time_cell_method(variable, time);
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
  // NOAA's form is "0000-00-00 06:00:00".
  const std::string period = time.get_text_attribute("avg_period");
  const bool has_subdaily_period =
      period.starts_with("0000-00-00 ") && period.find_first_of("123456789") != std::string::npos;
  const bool is_mean =
      has_subdaily_period || find_ecmwf_evidence(variable, options) == EcmwfEvidence::kFreeText ||
      !cell_method.empty() || step_type.starts_with("avg") || has_lost_bounds(time) ||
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
         (has_cdo_mean(variable, {"yday", "ymon", "yseas"}) &&
          !contains_any(history, {"add ", "sub ", "mul ", "div "}));
}

StampConvention identify_stamp_convention(const Variable& variable, const Variable& time) {
  // The monthly means of ECMWF, and the means of NOAA's Physical Sciences Laboratory.
  if (is_ecmwf_monthly_mean(variable) || time.has_attribute("avg_period")) {
    return StampConvention::kStart;
  }
  if (has_lost_bounds(time)) return StampConvention::kLostBounds;
  const bool implies_start =
      time.get_normalized_attribute("units").starts_with("month") ||
      contains_any(variable.get_global_attribute("history"), {"grib_to_netcdf"});
  return implies_start && find_time_cell_method(variable, time).empty()
             ? StampConvention::kImpliedStart
             : StampConvention::kUnknown;
}

Result<double> find_accumulation_period_s(const Variable& variable, const InputOptions& options,
                                          double record_period_s) {
  if (options.period_s) return *options.period_s;
  // A mean of accumulations keeps their period, which its time axis no longer shows.
  const auto methods = list_cell_methods(variable, [&](const std::string& name) {
    // xarray does not update cell_methods when it renames the axis.
    return contains_any(normalize_spelling(name), {"time"}) ||
           identify_axis({name, 0}, variable.find_related_variable(name)) == kTime;
  });
  const size_t sum_count = std::ranges::count(methods, "sum");
  if (variable.get_normalized_attribute("GRIB_stepType") == "avgad" && sum_count == 0) {
    if (options.uses_earlier_rules || !has_rescaled_months(variable)) return kSecondsPerDay;
    return make_error(ErrorCode::kInvalidArgument,
                      "GRIB_stepType=\"avgad\" means energies of one day, but the history has a "
                      "sum over time or a factor of days; set period_s to the accumulation time "
                      "of one value, or use the monthly means if that time varies");
  }
  const bool may_be_mean = may_have_stale_cell_methods(variable) ||
                           (record_period_s > 1.01 * 3600 && has_incomplete_cdo_history(variable));
  if (record_period_s > 0 && sum_count == methods.size() && !has_forecast_steps(variable) &&
      variable.get_normalized_attribute("GRIB_stepType") != "avgad" &&
      (!may_be_mean || options.uses_earlier_rules)) {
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
    const EcmwfEvidence evidence = find_ecmwf_evidence(variable, options);
    if (evidence == EcmwfEvidence::kNone) return -1;
    if (options.uses_earlier_rules && is_accumulated(variable, options)) return 1;
    // ECMWF publishes these fluxes in J/m^2, with the standard name of a flux in W/m^2. Whoever
    // corrected the units or the name may also have changed the sign.
    if (evidence == EcmwfEvidence::kConclusive && is_accumulated(variable, options) &&
        !standard_name.starts_with("integral")) {
      return 1;
    }
    cause = fmt::format(
        "standard_name=\"{}\" may be wrong, because the file has signs of GRIB or ECMWF, whose "
        "fluxes are positive downward",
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
  const std::string long_name = variable.get_normalized_attribute("long_name");
  const bool is_named_elevation = contains_any(long_name, {"relief", "elevation", "altitude"});
  if (standard_name.starts_with("seafloordepth")) {
    return is_named_elevation ? std::nullopt : std::optional(1.0);
  }
  if (contains_any(standard_name, {"altitude", "height"}) || is_named_elevation) return -1;
  return std::nullopt;
}

}  // namespace parareal::netcdf
