#include "netcdf/time/time_units.h"

#include <fmt/ranges.h>

#include <cmath>
#include <functional>
#include <optional>
#include <ranges>
#include <regex>

#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

constexpr double kMaxOffsetDays = 1e8;
constexpr std::string_view kExampleUnits = "units such as \"days since 1950-01-01\"";

struct TimeDecoder {
  Calendar calendar;
  std::string expected_values;
  // Returns the day number of a valid value.
  std::function<std::optional<double>(double)> decode;
  bool are_times_of_year = false;
  bool are_centres = false;
  double unit_days = 0;
  double zone_days = 0;
};

Result<Calendar> parse_calendar(const std::string& name) {
  std::string text = normalize_spelling(name);
  text = text.substr(0, text.find("day"));
  std::erase(text, '-');
  if (is_one_of(text, {"", "standard", "gregorian"})) return Calendar(Calendar::kStandard);
  if (text == "prolepticgregorian") return Calendar(Calendar::kProlepticGregorian);
  if (text == "julian") return Calendar(Calendar::kJulian);
  if (is_one_of(text, {"noleap", "365"})) return Calendar(Calendar::kNoLeap);
  if (is_one_of(text, {"allleap", "366"})) return Calendar(Calendar::kAllLeap);
  if (is_one_of(text, {"360", "thirty"})) return Calendar(Calendar::k360Day);
  return make_error(ErrorCode::kInvalidArgument,
                    "calendar=\"{}\"; expected standard, proleptic_gregorian, julian, noleap, "
                    "all_leap or 360_day",
                    name);
}

// Tools that do not know month_lengths add the name of their default calendar.
Result<Calendar> identify_calendar(const TimeEncoding& encoding) {
  if (encoding.month_lengths.empty()) return parse_calendar(encoding.calendar);
  for (const Calendar::Kind kind : {Calendar::kNoLeap, Calendar::kAllLeap, Calendar::k360Day}) {
    const Calendar calendar(kind);
    const auto count_days = [&](int month) {
      return calendar.get_day_number({1, month + 1}) - calendar.get_day_number({1, month});
    };
    if (!std::ranges::equal(std::views::iota(1, 13), encoding.month_lengths, {}, count_days))
      continue;
    if (!encoding.leap_year) return calendar;
    if (kind == Calendar::kNoLeap && std::fmod(*encoding.leap_year, 4) == 0) {
      const Result<Calendar> named_calendar = parse_calendar(encoding.calendar);
      return !encoding.calendar.empty() && named_calendar ? *named_calendar
                                                          : Calendar(Calendar::kJulian);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "month_lengths={} and leap_year define another calendar; expected julian, "
                    "noleap, all_leap or 360_day",
                    encoding.month_lengths);
}

// UDUNITS reads "2021-01-01 1200" as noon.
std::optional<ZonedDate> parse_origin(const std::string& text) {
  static const std::regex kPackedClock(R"(^(\s*[-/\d]+[T ]+\d\d)(\d\d)(?![\d:]))");
  const std::optional<ZonedDate> origin =
      parse_zoned_date(std::regex_replace(text, kPackedClock, "$1:$2"));
  return origin && !origin->is_zone_ambiguous ? origin : std::nullopt;
}

// One of the two is 0. Months and years are those of the calendar, as cdo writes them.
struct TimeUnit {
  double day_count = 0;
  double month_count = 0;
};

std::optional<TimeUnit> parse_time_unit(const std::string& text) {
  std::string unit = normalize_spelling(text);
  if (unit.size() > 2 && unit.ends_with('s')) unit.pop_back();
  if (is_one_of(unit, {"ns", "nanosecond"})) return TimeUnit{1e-9 / kSecondsPerDay};
  if (is_one_of(unit, {"us", "microsec", "microsecond"})) return TimeUnit{1e-6 / kSecondsPerDay};
  if (is_one_of(unit, {"ms", "msec", "millisec", "millisecond"})) {
    return TimeUnit{1e-3 / kSecondsPerDay};
  }
  if (is_one_of(unit, {"s", "sec", "second"})) return TimeUnit{1 / kSecondsPerDay};
  if (is_one_of(unit, {"min", "minute"})) return TimeUnit{1.0 / 1440};
  if (is_one_of(unit, {"h", "hr", "hour"})) return TimeUnit{1.0 / 24};
  if (is_one_of(unit, {"d", "day"})) return TimeUnit{1};
  if (unit == "week") return TimeUnit{7};
  if (unit == "commonyear") return TimeUnit{365};
  if (unit == "month") return TimeUnit{0, 1};
  if (is_one_of(unit, {"yr", "year"})) return TimeUnit{0, 12};
  return std::nullopt;
}

Result<TimeDecoder> make_offset_decoder(const std::string& units, Calendar calendar) {
  static const std::regex kPattern(R"(\s*(\w+)\s+since\s+(.*))", std::regex::icase);
  // std::regex recurses once per character.
  const std::string prefix = units.substr(0, 100);
  std::smatch match;
  const bool is_match = std::regex_match(prefix, match, kPattern);
  const std::optional<TimeUnit> unit = is_match ? parse_time_unit(match[1]) : std::nullopt;
  const std::optional<ZonedDate> zoned_origin = parse_origin(match[2]);
  std::optional<Date> origin = zoned_origin ? std::optional(zoned_origin->date) : std::nullopt;
  // In these calendars the year -1 precedes the year 1 (CF 1.9 section 4.4.1).
  if (origin && origin->year < 0 &&
      (calendar.get_kind() == Calendar::kStandard || calendar.get_kind() == Calendar::kJulian)) {
    ++origin->year;
  }
  if (!unit || !origin || !calendar.has_date(*origin)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "units=\"{}\"; expected {}, with a date of the axis's calendar", units,
                      kExampleUnits);
  }
  const auto decode = [calendar, unit = *unit,
                       origin = calendar.get_day_number(*origin)](double time) {
    std::optional<double> day_number;
    if (std::abs(time) * (unit.day_count + 31 * unit.month_count) < kMaxOffsetDays) {
      day_number = unit.month_count == 0
                       ? origin + time * unit.day_count
                       : calendar.convert_from_month_number(
                             calendar.convert_to_month_number(origin) + time * unit.month_count);
    }
    return day_number;
  };
  return TimeDecoder{.calendar = calendar,
                     .expected_values = "a time within 250000 years of the origin",
                     .decode = decode,
                     .unit_days = unit->day_count,
                     .zone_days = zoned_origin->zone_offset_s / kSecondsPerDay};
}

TimeDecoder make_cycle_decoder(Calendar calendar, double unit_days) {
  return {calendar, "a time within 250000 years of the cycle's start",
          [=](double time) {
            return std::abs(time * unit_days) < kMaxOffsetDays
                       ? std::optional(calendar.get_day_number({}) + time * unit_days)
                       : std::nullopt;
          },
          /*are_times_of_year=*/true};
}

bool is_ordinal(double value, int maximum) {
  return value >= 1 && value <= maximum && value == std::floor(value);
}

TimeDecoder make_month_decoder() {
  constexpr Calendar kCalendar(Calendar::kNoLeap);
  return {kCalendar, fmt::format("{}, or month numbers 1 to 12", kExampleUnits),
          [=](double month) {
            return is_ordinal(month, 12)
                       ? std::optional(kCalendar.convert_from_month_number(12 + month - 0.5))
                       : std::nullopt;
          },
          /*are_times_of_year=*/true, /*are_centres=*/true};
}

TimeDecoder make_day_of_year_decoder(size_t length) {
  const Calendar calendar(length == 360   ? Calendar::k360Day
                          : length == 366 ? Calendar::kAllLeap
                                          : Calendar::kNoLeap);
  return {calendar, "days of the year 1 to 366",
          [=](double day) {
            return is_ordinal(day, 366) ? std::optional(calendar.get_day_number({}) + day - 0.5)
                                        : std::nullopt;
          },
          /*are_times_of_year=*/true, /*are_centres=*/true};
}

TimeDecoder make_digit_decoder(Calendar calendar) {
  const auto decode = [=](double time) -> std::optional<double> {
    if (!(time >= 101 && time < 1e8)) return std::nullopt;
    const auto digits = static_cast<int>(time);
    const Date day{digits / 10000, digits / 100 % 100, digits % 100,
                   (time - digits) * kSecondsPerDay};
    return calendar.has_date(day) ? std::optional(calendar.get_day_number(day)) : std::nullopt;
  };
  return {calendar, fmt::format("{}, or dates as YYYYMMDD", kExampleUnits), decode};
}

TimeDecoder make_year_month_decoder(Calendar calendar) {
  const auto decode = [=](double time) -> std::optional<double> {
    if (!is_ordinal(time, 999912) || !is_ordinal(std::fmod(time, 100), 12)) return std::nullopt;
    return calendar.convert_from_month_number(12 * std::floor(time / 100) + std::fmod(time, 100) -
                                              0.5);
  };
  return {calendar, fmt::format("{}, or months as YYYYMM", kExampleUnits), decode,
          /*are_times_of_year=*/false, /*are_centres=*/true};
}

Result<TimeDecoder> make_decoder(const TimeEncoding& encoding, double first_time) {
  const std::string units = normalize_spelling(encoding.units);
  const std::string name = normalize_spelling(encoding.name);
  const bool has_units = !is_one_of(units, {"", "1"});
  if (const std::optional<TimeUnit> unit = parse_time_unit(units)) {
    const double cycle_days = encoding.cycle_length * unit->day_count;
    if (cycle_days >= 359 && cycle_days <= 367) {
      const bool has_equal_months = cycle_days < 361;
      return make_cycle_decoder(Calendar(has_equal_months ? Calendar::k360Day : Calendar::kNoLeap),
                                (has_equal_months ? 360 : 365) / encoding.cycle_length);
    }
  }
  if (!has_units && name == "dayofyear") return make_day_of_year_decoder(encoding.length);
  if (is_one_of(units, {"month", "months"}) ||
      (!has_units && first_time <= 12 && (name == "month" || encoding.length == 12))) {
    return make_month_decoder();
  }
  const Result<Calendar> calendar = identify_calendar(encoding);
  RETURN_IF_ERROR(calendar);
  if (contains_any(units, {"%y%m%d", "yyyymmdd"}) || (!has_units && first_time >= 1e7)) {
    return make_digit_decoder(*calendar);
  }
  if (contains_any(units, {"%y%m", "yyyymm"}) || (!has_units && first_time >= 1e5)) {
    return make_year_month_decoder(*calendar);
  }
  return make_offset_decoder(encoding.units, *calendar);
}

}  // namespace

Result<DecodedTimes> decode_times(std::span<const double> times, const TimeEncoding& encoding) {
  const Result<TimeDecoder> decoder = make_decoder(encoding, times.front());
  RETURN_IF_ERROR(decoder);
  DecodedTimes result{decoder->calendar,          {},
                      decoder->are_times_of_year, decoder->are_centres,
                      decoder->unit_days,         decoder->zone_days};
  for (const double time : times) {
    const std::optional<double> day_number = decoder->decode(time);
    if (!day_number) {
      return make_error(ErrorCode::kInvalidArgument, "the value {} with units=\"{}\"; expected {}",
                        time, encoding.units, decoder->expected_values);
    }
    result.day_numbers.push_back(*day_number);
  }
  return result;
}

std::optional<double> parse_duration_days(const std::string& units) {
  const std::optional<TimeUnit> unit = parse_time_unit(units);
  return unit && unit->day_count > 0 ? std::optional(unit->day_count) : std::nullopt;
}

}  // namespace parareal::netcdf
