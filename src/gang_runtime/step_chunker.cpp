#include "gang_runtime/step_chunker.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr double kTargetDurationS = 1;
constexpr double kMaxOverheadFraction = 0.02;
constexpr double kMaxGrowthFactor = 8;

}  // namespace

void StepChunker::record_call(int64_t step_count, double duration_s) {
  if (step_count == 1) single_step_duration_s_ = std::min(single_step_duration_s_, duration_s);
  // The first call may build the model's tables. The next two, of 1 and 2 steps, give the overhead.
  if (++call_count_ <= 2) {
    max_step_count_ = call_count_;
    return;
  }
  const auto count = static_cast<double>(step_count);
  const double overhead_s =
      step_count > 1 ? (count * single_step_duration_s_ - duration_s) / (count - 1) : 0;
  const double target_duration_s = std::max(kTargetDurationS, overhead_s / kMaxOverheadFraction);
  max_step_count_ =
      static_cast<int64_t>(std::clamp(count * target_duration_s / duration_s, 2.0,
                                      kMaxGrowthFactor * static_cast<double>(max_step_count_)));
}

}  // namespace parareal
