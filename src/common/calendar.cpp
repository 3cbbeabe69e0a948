#include "common/calendar.h"

#include <fmt/format.h>

#include <cmath>
#include <regex>
#include <tuple>

namespace parareal {
namespace {

constexpr int kDaysBeforeMonth[] = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};

}  // namespace

std::optional<Date> parse_date(const std::string& text) {
  const std::optional<ZonedDate> zoned_date = parse_zoned_date(text);
  return zoned_date ? std::optional(zoned_date->date) : std::nullopt;
}

std::optional<ZonedDate> parse_zoned_date(const std::string& text) {
  static const std::regex kPattern(R"(\s*(-?\d{1,6})(?:[-/](\d{1,2})(?:[-/](\d{1,2}))?)?)"
                                   R"((?:[T ]+(\d{1,2})(?::(\d{1,2})(?::(\d{1,2}(?:\.\d*)?))?)?)?)"
                                   R"(\s*(?:Z|UTC|GMT)?(?:([-+ ])(\d{1,2})(?::?(\d\d))?)?\s*)",
                                   std::regex::icase);
  // std::regex recurses once per character.
  constexpr size_t kMaxLength = 64;
  std::smatch match;
  if (text.size() > kMaxLength || !std::regex_match(text, match, kPattern)) return std::nullopt;
  const auto get_integer = [&](int group, int default_value = 0) {
    return match[group].matched ? std::stoi(match[group]) : default_value;
  };
  const double seconds = match[6].matched ? std::stod(match[6]) : 0;
  // "202107" would otherwise be a year.
  const bool is_ambiguous = !match[2].matched && match[1].length() > 4;
  if (is_ambiguous || get_integer(4) > 24 || get_integer(5) > 59 || seconds > 60 ||
      get_integer(8) > 14) {
    return std::nullopt;
  }
  const int zone_minutes = (match[7] == "-" ? -1 : 1) * (60 * get_integer(8) + get_integer(9));
  const Date date{get_integer(1), get_integer(2, 1), get_integer(3, 1),
                  60.0 * (60 * get_integer(4) + get_integer(5) - zone_minutes) + seconds};
  return ZonedDate{date, 60.0 * zone_minutes,
                   match[7] == " " && !match[4].matched && zone_minutes != 0};
}

std::string format_date(const Date& date) {
  const auto seconds = static_cast<int>(date.time_of_day_s);
  return fmt::format("{:04}-{:02}-{:02} {:02}:{:02}:{:02}", date.year, date.month, date.day,
                     seconds / 3600, seconds / 60 % 60, seconds % 60);
}

bool Calendar::has_date(const Date& date) const {
  const Date normalized = get_date(get_day_number({date.year, date.month, date.day}));
  return normalized.month == date.month && normalized.day == date.day;
}

double Calendar::get_day_number(const Date& date) const {
  const double year = date.year + std::floor((date.month - 1) / 12.0);
  const int month = date.month - 12 * static_cast<int>(year - date.year);
  const double day_offset = date.day - 1 + date.time_of_day_s / kSecondsPerDay;
  if (kind_ == k360Day) return 360 * year + 30 * (month - 1) + day_offset;

  // The last year whose February has ended.
  const double last_year = month > 2 ? year : year - 1;
  double leap_day_count = std::floor(last_year / 4);
  if (kind_ == kNoLeap) leap_day_count = 0;
  if (kind_ == kAllLeap) leap_day_count = last_year;
  if (kind_ == kProlepticGregorian ||
      (kind_ == kStandard && std::tuple(year, month, date.day) >= std::tuple(1582.0, 10, 15))) {
    leap_day_count += 2 - std::floor(last_year / 100) + std::floor(last_year / 400);
  }
  return 365 * year + leap_day_count + kDaysBeforeMonth[month - 1] + day_offset;
}

Date Calendar::get_date(double day_number) const {
  const double seconds = std::round(day_number * kSecondsPerDay);
  const double whole_days = std::floor(seconds / kSecondsPerDay);
  const double mean_year_days = (get_day_number({2400}) - get_day_number({2000})) / 400;
  Date date{static_cast<int>(whole_days / mean_year_days)};
  while (get_day_number(date) > whole_days) --date.year;
  while (get_day_number({date.year + 1}) <= whole_days) ++date.year;
  while (get_day_number({date.year, date.month + 1}) <= whole_days) ++date.month;
  // A descending search skips the days that October 1582 lacks.
  date.day = 31;
  while (get_day_number(date) > whole_days) --date.day;
  date.time_of_day_s = seconds - whole_days * kSecondsPerDay;
  return date;
}

double Calendar::convert_to_month_number(double day_number) const {
  const Date date = get_date(day_number);
  const double start = get_day_number({date.year, date.month});
  const double end = get_day_number({date.year, date.month + 1});
  return 12.0 * date.year + (date.month - 1) + (get_day_number(date) - start) / (end - start);
}

double Calendar::convert_from_month_number(double month_number) const {
  const auto whole_months = static_cast<int>(std::floor(month_number));
  const double start = get_day_number({0, whole_months + 1});
  const double end = get_day_number({0, whole_months + 2});
  return start + (month_number - whole_months) * (end - start);
}

}  // namespace parareal
