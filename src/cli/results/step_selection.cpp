#include "cli/results/step_selection.h"

#include "scheme/oracles/serial.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

constexpr int64_t kMaxStateCount = 1'000'000;

}  // namespace

Result<void> StepSelection::validate(const pb::Problem& problem) const {
  if (step_index && step_interval) {
    return make_error(ErrorCode::kInvalidArgument, "--step and --every exclude each other");
  }
  if (step_interval && problem.step_count() / *step_interval > kMaxStateCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--every={} selects {} states; expected at most {}", *step_interval,
                      problem.step_count() / *step_interval, kMaxStateCount);
  }
  return step_index ? validate_step_index(problem, *step_index) : Result<void>{};
}

std::vector<int64_t> StepSelection::list_steps(const pb::Problem& problem, int slice_index) const {
  const int64_t first = get_step_range(problem, slice_index).first_step_index;
  const int64_t end = get_end_step_index(problem, slice_index);
  std::vector<int64_t> steps;
  if (is_default()) return released_steps.contains(end) ? steps : std::vector{end};
  if (step_index) {
    const bool is_initial_state = slice_index == 0 && *step_index == first;
    if (is_initial_state || (first < *step_index && *step_index <= end)) {
      steps.push_back(*step_index);
    }
    return steps;
  }
  const int64_t interval = *step_interval;
  for (int64_t step = (first / interval + 1) * interval; step <= end; step += interval) {
    steps.push_back(step);
  }
  if (!is_run_continued && slice_index == problem.slice_count() - 1 && end % interval != 0)
    steps.push_back(end);
  return steps;
}

int64_t StepSelection::count_steps(const pb::Problem& problem, int slice_count) const {
  int64_t step_count = 0;
  for (int index = 0; index < slice_count; ++index) {
    step_count += std::ssize(list_steps(problem, index));
  }
  return step_count;
}

}  // namespace parareal::cli
