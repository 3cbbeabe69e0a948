// Dates in the calendars of the CF conventions.
#pragma once

#include <optional>
#include <string>

namespace parareal {

inline constexpr double kSecondsPerDay = 86400;

struct Date {
  int year = 1;  // Astronomical: year 0 precedes year 1.
  int month = 1;
  int day = 1;
  double time_of_day_s = 0;  // In UTC. A time zone can move it outside [0, 86400).
};

// Parses the ISO 8601 and UDUNITS forms, from "1950" to "1950-1-1 12:00:00.5 +02:00". Does not
// check that the day exists in any calendar.
std::optional<Date> parse_date(const std::string& text);

struct ZonedDate {
  Date date;
  double zone_offset_s;  // Local time minus UTC.
  // The zone has no sign and follows no clock time, as in "2021-07-16 1200". Its author meant a
  // clock time, but stored jobs depend on this reading.
  bool is_zone_ambiguous;
};

// As parse_date.
std::optional<ZonedDate> parse_zoned_date(const std::string& text);

// Returns the form "1950-01-01 12:00:00". `date` comes from Calendar::get_date.
std::string format_date(const Date& date);

// Converts between dates and day numbers, which count days from a fixed day of the calendar.
class Calendar {
 public:
  // kStandard is Julian up to 1582-10-04, and Gregorian from the next day, 1582-10-15.
  enum Kind { kStandard, kProlepticGregorian, kJulian, kNoLeap, kAllLeap, k360Day };

  constexpr explicit Calendar(Kind kind) : kind_(kind) {}

  Kind get_kind() const { return kind_; }
  bool has_date(const Date& date) const;
  // A month outside 1 to 12 lies in another year, and a day past its month in the next month.
  double get_day_number(const Date& date) const;
  // Rounds to whole seconds. Requires |day_number| < 1e9.
  Date get_date(double day_number) const;

  // A month number counts months from January of year 0; its fraction is that of the month.
  double convert_to_month_number(double day_number) const;
  double convert_from_month_number(double month_number) const;

 private:
  Kind kind_;
};

}  // namespace parareal
