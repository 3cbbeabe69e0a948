#include "gang_runtime/task_meter.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

namespace parareal {
namespace {

TEST(TaskMeterTest, ExcludedDurationIsNeitherComputationNorCommunication) {
  constexpr double kDurationS = 0.05;
  TaskMeter meter({});
  const double start_time_s = get_steady_time_s();
  meter.start_task();
  meter.exclude_duration(
      [&] { std::this_thread::sleep_for(std::chrono::duration<double>(kDurationS)); });
  const pb::TileMeasurement measurement = meter.finish_task();
  EXPECT_EQ(measurement.communication_time_s(), 0);
  EXPECT_GE(measurement.busy_time_s(), 0);
  EXPECT_LE(measurement.busy_time_s(), get_steady_time_s() - start_time_s - kDurationS);
}

}  // namespace
}  // namespace parareal
