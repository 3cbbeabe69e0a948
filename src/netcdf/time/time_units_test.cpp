// tests/netcdf/test_netcdf_time.py compares every calendar with cftime.
#include "netcdf/time/time_units.h"

#include <gtest/gtest.h>

#include <cmath>

namespace parareal::netcdf {
namespace {

std::string decode_time(double time, const TimeEncoding& encoding) {
  const Result<DecodedTimes> times = decode_times(std::span(&time, 1), encoding);
  return times ? format_date(times->calendar.get_date(times->day_numbers.front())) : "refused";
}

TEST(TimeUnitsTest, FollowsTheCalendar) {
  EXPECT_EQ(decode_time(183, {"days since 2000-01-01"}), "2000-07-02 00:00:00");
  EXPECT_EQ(decode_time(-86400, {"Seconds since 2001-01-02T00:00:00Z"}), "2001-01-01 00:00:00");
  EXPECT_EQ(decode_time(12, {"hours since 2000-12-31 12:00"}), "2001-01-01 00:00:00");
  EXPECT_EQ(decode_time(0, {"hours since 1992-10-8 15:15:42.0 -6:00"}), "1992-10-08 21:15:42");
  EXPECT_EQ(decode_time(1, {"days since 1970-01-01 00:00:00 0:00"}), "1970-01-02 00:00:00");
  EXPECT_EQ(decode_time(36500, {"days since 1900-1-1", "noleap"}), "2000-01-01 00:00:00");
  EXPECT_EQ(decode_time(90, {"days since 1900-04-01", "360_day"}), "1900-07-01 00:00:00");
  EXPECT_EQ(decode_time(59, {"days since 1900-01-01", "julian"}), "1900-02-29 00:00:00");
  EXPECT_EQ(decode_time(366, {"hour since 0000-01-01 00:00:00"}), "0000-01-16 06:00:00");
  EXPECT_EQ(decode_time(602, {"months since 1960-01"}), "2010-03-01 00:00:00");
}

TEST(TimeUnitsTest, StandardCalendarIsJulianBeforeOctober1582) {
  EXPECT_EQ(decode_time(730121, {"days since 0001-01-01", "standard"}), "2000-01-01 00:00:00");
  EXPECT_EQ(decode_time(730119, {"days since 1-1-1", "proleptic_gregorian"}),
            "2000-01-01 00:00:00");
  EXPECT_EQ(decode_time(1, {"days since 1582-10-04"}), "1582-10-15 00:00:00");
  EXPECT_EQ(decode_time(-1, {"days since 1582-10-15"}), "1582-10-04 00:00:00");
}

TEST(TimeUnitsTest, DecodesAxesWithoutAnOrigin) {
  EXPECT_EQ(decode_time(7, {.units = "", .name = "month"}), "0001-07-16 12:00:00");
  EXPECT_EQ(decode_time(7, {.units = "", .length = 12}), "0001-07-16 12:00:00");
  EXPECT_EQ(decode_time(60, {.units = "", .name = "dayofyear"}), "0001-03-01 12:00:00");
  EXPECT_EQ(decode_time(20210701, {""}), "2021-07-01 00:00:00");
  EXPECT_EQ(decode_time(202107, {""}), "2021-07-16 12:00:00");
  EXPECT_EQ(decode_time(20210701.25, {"day as %Y%m%d.%f"}), "2021-07-01 06:00:00");
  EXPECT_EQ(decode_time(45, {.units = "days", .cycle_length = 360}), "0001-02-16 00:00:00");
}

TEST(TimeUnitsTest, RefusesWhatItCannotInterpret) {
  for (const char* units :
       {"days", "", "days since 2000-13-01", "days since 2001-02-29", "days since 1582-10-10",
        "days since 01-JAN-1950", "days since 16-07-2021"}) {
    EXPECT_EQ(decode_time(1, {units}), "refused") << units;
  }
  EXPECT_EQ(decode_time(0, {"days since 2000-01-01", "lunar"}), "refused");
  EXPECT_EQ(decode_time(1e30, {"days since 2000-01-01"}), "refused");
  EXPECT_EQ(decode_time(std::nan(""), {"months since 2000-01-01"}), "refused");
  EXPECT_EQ(decode_time(20210231, {""}), "refused");
}

}  // namespace
}  // namespace parareal::netcdf
