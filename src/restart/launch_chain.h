// Consecutive launches of a command model, and their comparison with one launch of the same steps.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "common/result.h"
#include "restart/check_context.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// 24 hours ahead of UTC, so that a stamp of the local date differs too.
inline constexpr const char* kOtherTimeZone = "AAA-24";
inline constexpr size_t kMaxShortChainLength = 3;

// Launches of which each starts from its predecessor's state.
struct LaunchChain {
  void append_launch(int64_t end_step, const LaunchFiles& files) {
    steps.push_back(end_step);
    launches.push_back(files);
    outputs.insert(outputs.end(), files.outputs.begin(), files.outputs.end());
  }

  Result<void> extend(const SplitCheckContext& context, int64_t end_step);
  Result<LaunchFiles> run_as_one_launch(const SplitCheckContext& context,
                                        const std::string& zone) const;

  std::string describe_steps() const {
    return fmt::format("steps {} to {}", steps.front(), steps.back());
  }
  std::string describe_restarts() const {
    if (launches.size() == 2) return fmt::format("a restart at step {}", steps[1]);
    if (launches.size() == 3) return fmt::format("restarts at steps {} and {}", steps[1], steps[2]);
    return fmt::format("{} restarts from step {} on", launches.size() - 1, steps[1]);
  }

  const LaunchFiles* get_previous_launch(size_t index) const {
    return index == 0 ? start : &launches[index - 1];
  }

  // Whether that launch is the first to write a series of outputs.
  bool writes_new_series(size_t index) const;

  std::vector<int64_t> steps;  // Its start, and the end of each launch.
  std::string time_zone;
  const LaunchFiles* start = nullptr;  // As LaunchRequest::previous, for the first launch.
  std::deque<LaunchFiles> launches{};
  std::vector<LaunchFile> outputs{};
  bool is_probe = false;  // As StateOverrides::is_probe.
};

// Fails with kInvalidArgument unless that launch writes the same bytes in another time zone, and
// with `tests_stamps` at another time.
Result<void> check_repeated_launch(const SplitCheckContext& context, const LaunchChain& chain,
                                   size_t index, bool tests_stamps = true);

// Returns the difference between the outputs of `split` and `whole`, or an empty string. If that
// depends on whether a record coordinate of 0 or 1 is a time, it makes launches that do not count.
Result<std::string> compare_chain_outputs(const SplitCheckContext& context,
                                          const LaunchChain& split, const LaunchFiles& whole);

enum class RepeatabilityTest { kIfBytesDiffer, kIfValuesDiffer };

// Returns the refusal of a difference between `split` and `whole`, or an empty string. Fails if
// the model is not repeatable, which would explain any difference.
Result<std::string> find_difference(const SplitCheckContext& context, const LaunchChain& split,
                                    const LaunchFiles& whole,
                                    RepeatabilityTest test = RepeatabilityTest::kIfBytesDiffer);

// Repeats the steps of `chain` as one launch, and is like find_difference with kIfValuesDiffer.
Result<std::string> compare_with_one_launch(const SplitCheckContext& context,
                                            const LaunchChain& chain);

}  // namespace parareal::restart
