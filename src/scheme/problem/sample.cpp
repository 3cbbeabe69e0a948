#include "scheme/problem/sample.h"

#include <algorithm>

#include "scheme/problem/task.h"

namespace parareal {
namespace {

// Each sample costs a call of the model's `create`, so a run has one for this many slices.
constexpr int kSlicesPerSample = 8;
constexpr int kMinSampleCount = 2;
constexpr int kMaxSampleCount = 4;
constexpr int64_t kRunStepsPerSampleStep = 1000;
constexpr int64_t kMinSampleStepCount = 3;
// A sample takes no solve slot, so it is no longer than a short probe of the growth bound.
constexpr int64_t kMaxSampleStepCount = 16;

}  // namespace

std::vector<pb::Task> make_sample_tasks(const pb::Problem& problem,
                                        const pb::Certificate& certificate) {
  // A launch needs solve slots, and may not be able to end after a few steps.
  if (!problem.model().has_bundle() || problem.model().has_command()) return {};
  const int slice_count = problem.slice_count();
  const int sample_count =
      std::clamp(slice_count / kSlicesPerSample, kMinSampleCount, kMaxSampleCount);
  const int slice_index = certificate.slice_index();
  if (slice_index % ((slice_count + sample_count - 1) / sample_count) != 0) return {};

  pb::Task task = make_chain_task(pb::TASK_KIND_SAMPLE, slice_index, {certificate.start_state()});
  const int64_t step_count = std::clamp(problem.step_count() / kRunStepsPerSampleStep,
                                        kMinSampleStepCount, kMaxSampleStepCount);
  task.set_omitted_step_count(
      std::max<int64_t>(get_step_range(problem, slice_index).step_count - step_count, 0));
  std::vector tasks(2, task);
  tasks.back().set_needs_new_process(true);
  return tasks;
}

std::optional<pb::Failure> compare_sample_results(const pb::Problem& problem, const pb::Task& task,
                                                  const pb::TaskResult& first,
                                                  const pb::TaskResult& second) {
  const bool has_equal_digests = first.sample_digest() == second.sample_digest();
  if (has_equal_digests && second.scalars().empty()) return std::nullopt;
  const int64_t step_count = has_equal_digests ? static_cast<int64_t>(second.scalars(0))
                                               : get_task_steps(problem, task).step_count;
  pb::Failure failure;
  failure.set_code("nondeterministic_model");
  failure.set_message(fmt::format(
      "the first {} steps of slice_index={} gave other bits in a new process; advance_fine must "
      "depend only on its arguments, and not on earlier calls, {}; test it with `parareal model "
      "check`",
      step_count, task.slice_index(), kProcessDependenceCauses));
  return failure;
}

}  // namespace parareal
