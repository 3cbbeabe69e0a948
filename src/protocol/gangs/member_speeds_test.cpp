#include "protocol/gangs/member_speeds.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace parareal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(MemberSpeedsTest, NoiseIsIgnoredAndAnUnknownMemberHasTheMeanSpeed) {
  EXPECT_THAT(estimate_member_speeds(std::vector{1.0, 1.1, 66.0}), ElementsAre(1, 1, 1));
  EXPECT_THAT(estimate_member_speeds(std::vector{1.0, 0.0, 2.0}), ElementsAre(1.5, 1, 0.75));
}

TEST(MemberSpeedsTest, KnownMembersSetTheScaleAndACostlyTileIsNoMeasurement) {
  const GangTiming timing{50s, {{0.25, 1s}, {0.5, 4s}, {0.25, 50s}}};
  EXPECT_THAT(measure_solve_time_ratios(timing, std::vector{0.0, 0.0, 0.0}), ElementsAre(1, 2, 0));
  EXPECT_THAT(measure_solve_time_ratios(timing, std::vector{1.25, 0.0, 0.0}),
              ElementsAre(1.25, 2.5, 0));
}

}  // namespace
}  // namespace parareal
