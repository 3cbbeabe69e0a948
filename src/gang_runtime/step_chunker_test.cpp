#include "gang_runtime/step_chunker.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

double find_call_duration_s(double overhead_s, double step_time_s) {
  StepChunker chunker;
  chunker.record_call(1, 100);  // The model builds its tables.
  double duration_s = 0;
  for (int call_index = 0; call_index < 10; ++call_index) {
    duration_s = overhead_s + step_time_s * static_cast<double>(chunker.get_max_step_count());
    chunker.record_call(chunker.get_max_step_count(), duration_s);
  }
  return duration_s;
}

TEST(StepChunkerTest, CallsTakeAboutOneSecond) {
  EXPECT_NEAR(find_call_duration_s(0.005, 0.54), 1, 0.1);
  EXPECT_NEAR(find_call_duration_s(0.005, 1e-4), 1, 0.1);
}

TEST(StepChunkerTest, HighCostPerCallStaysASmallFraction) {
  EXPECT_NEAR(find_call_duration_s(2, 0.1), 100, 1);
}

}  // namespace
}  // namespace parareal
