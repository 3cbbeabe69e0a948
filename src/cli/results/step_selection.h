// Which states of a trajectory a command writes.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal::cli {

// By default, the end of each slice. A state at a slice boundary belongs to the slice that it ends.
struct StepSelection {
  std::optional<int64_t> step_index;     // Only this step.
  std::optional<int64_t> step_interval;  // Its multiples after the first step, and the last step.
  bool is_run_continued = false;         // The run's last step is not that of the chain.
  std::set<int64_t> released_steps{};    // The ends of the slices that the default omits.

  // For a run of a chain that another run follows.
  StepSelection select_in_earlier_run() const {
    return {step_index, step_interval, true, released_steps};
  }
  bool is_default() const { return !step_index && !step_interval; }
  Result<void> validate(const pb::Problem& problem) const;
  // In ascending order.
  std::vector<int64_t> list_steps(const pb::Problem& problem, int slice_index) const;
  // The total over the first `slice_count` slices.
  int64_t count_steps(const pb::Problem& problem, int slice_count) const;
};

}  // namespace parareal::cli
