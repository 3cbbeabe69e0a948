#include "job/deadline.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace parareal {
namespace {

constexpr std::time_t kHour = 3600;
constexpr std::time_t kNow = 1'893'531'600;  // 2030-01-01T21:00Z, or 22:00 in the test's zone.

class DeadlineTest : public testing::Test {
  void SetUp() override {
    setenv("TZ", "CET-1", 1);
    tzset();
  }
};

TEST_F(DeadlineTest, TimeOfDayIsItsNextOccurrence) {
  EXPECT_EQ(*parse_deadline("23:00", kNow), kNow + kHour);
  EXPECT_EQ(*parse_deadline("7:00", kNow), kNow + 9 * kHour);
}

TEST_F(DeadlineTest, JobKeyNeedsUtcOffset) {
  const auto read_key = [](const nlohmann::json& value) {
    const nlohmann::json job{{"deadline", value}};
    JsonReader reader(job, "the job");
    const int64_t deadline_at_ms = read_deadline_at_ms(reader);
    return reader.get_result() ? deadline_at_ms : -1;
  };
  EXPECT_EQ(read_key("2030-01-01T22:00:00.250+01:00"), 1000 * kNow);
  EXPECT_EQ(read_key(format_deadline(1000 * kNow)), 1000 * kNow);
  for (const char* text : {"07:00", "8h", "2030-01-01T22:00", "1960-01-01T22:00Z", ""})
    EXPECT_EQ(read_key(text), -1) << text;
  EXPECT_EQ(read_key(kNow), -1);
}

TEST_F(DeadlineTest, DateAndTimeAreLocalWithoutOffset) {
  EXPECT_EQ(*parse_deadline("2030-01-02 07:00", kNow), kNow + 9 * kHour);
  EXPECT_EQ(*parse_deadline("2030-01-02T07:00:00Z", kNow), kNow + 10 * kHour);
  EXPECT_EQ(*parse_deadline("2030-01-02T07:00+02:00", kNow), kNow + 8 * kHour);
}

TEST_F(DeadlineTest, DurationCountsFromNow) {
  EXPECT_EQ(*parse_deadline("1.5h", kNow), kNow + 5400);
}

TEST_F(DeadlineTest, AmbiguousOrImpossibleTextIsRefused) {
  for (const char* text : {"7", "-1h", "25:00", "7:00pm", "2030-02-30T07:00", "01/02/2030"}) {
    EXPECT_FALSE(parse_deadline(text, kNow)) << text;
  }
}

}  // namespace
}  // namespace parareal
