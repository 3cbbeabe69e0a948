#include "restart/dropped_files.h"

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "restart/carried_files.h"
#include "restart/launch_chain.h"

namespace parareal::restart {
namespace {

using Request = pb::InspectionRequest;

struct RepeatedSlice {
  LaunchFiles stored;    // As the run has computed it.
  LaunchFiles complete;  // Its state also has the carried files.
  std::string refusal{};
};

// `slices` are the latest ones before the slice of `slice_index`, which has written `files`.
// Returns the refusal, or an empty string.
Result<std::string> compare_stored_slices(const SplitCheckContext& context, size_t slice_index,
                                          const std::deque<RepeatedSlice>& slices,
                                          const LaunchFiles& files) {
  const std::vector<int64_t>& steps = context.options.boundary_steps;
  LaunchChain chain{
      {steps[slice_index - 1]}, "", slices.size() > 1 ? &slices.front().complete : nullptr};
  chain.append_launch(steps[slice_index], slices.back().stored);
  chain.append_launch(steps[slice_index + 1], files);
  const Result<LaunchFiles> whole = context.run_launch(chain.steps.front(), chain.steps.back(),
                                                       chain.start, "", {.is_probe = true});
  RETURN_IF_ERROR(whole);
  std::vector<LaunchFile> state = whole->state;
  std::erase_if(state, [&](const LaunchFile& file) {
    return std::ranges::find(files.state, file.name, &LaunchFile::name) == files.state.end();
  });
  Result<std::string> difference =
      context.compare_files(Request::OPERATION_COMPARE_STATES, files.state, state);
  const bool has_equal_state = difference && difference->empty();
  if (has_equal_state) difference = compare_chain_outputs(context, chain, *whole);
  remove_files(*whole);
  if (!difference || difference->empty()) return difference;
  return fmt::format(
      "restarting changes the model's {}: the launch from step {} to {} needs a restart file that "
      "the states of model_version=\"command\" lack, because a launch has not rewritten it: {}. "
      "The slices from slice_index={} on are wrong. Submit the job again",
      has_equal_state ? "outputs" : "state", steps[slice_index], steps[slice_index + 1],
      *difference, slice_index);
}

// `slices` are the last two before the slice of `slice_index`, or all if there are fewer.
Result<RepeatedSlice> repeat_slice(const SplitCheckContext& context, size_t slice_index,
                                   const std::deque<RepeatedSlice>& slices) {
  const int64_t start_step = context.options.boundary_steps[slice_index];
  const int64_t end_step = context.options.boundary_steps[slice_index + 1];
  const RepeatedSlice* previous = slices.empty() ? nullptr : &slices.back();
  const Result<LaunchFiles> complete =
      context.run_launch(start_step, end_step, previous ? &previous->complete : nullptr, "",
                         {.carries_files = true, .is_probe = true});
  if (!complete && !is_probe_failure(complete.error())) return complete.error();
  const bool has_same_start = previous == nullptr || !has_carried_files(previous->complete.state);
  if (complete && has_same_start) {
    RepeatedSlice slice{*complete, *complete};
    std::erase_if(slice.stored.state, [](const LaunchFile& file) { return file.is_carried; });
    return slice;
  }
  const Result<LaunchFiles> stored =
      context.run_launch(start_step, end_step, previous ? &previous->stored : nullptr);
  RETURN_IF_ERROR(stored);
  if (complete) {
    const Result<bool> is_equal = has_equal_written_files(context, *stored, *complete);
    RETURN_IF_ERROR(is_equal);
    if (*is_equal) return RepeatedSlice{*stored, *complete};
  }
  Result<std::string> refusal =
      has_same_start ? std::string() : compare_stored_slices(context, slice_index, slices, *stored);
  // The model cannot launch two slices. It may still show that the carried files are the mistake.
  if (!refusal && is_probe_failure(refusal.error())) {
    const Result<std::string> name = complete ? find_displaced_file(context, start_step, end_step,
                                                                    &previous->complete, *complete)
                                              : std::string();
    RETURN_IF_ERROR(name);
    if (!complete || !name->empty()) refusal = std::string();
  }
  if (complete) remove_files(*complete);
  RETURN_IF_ERROR(refusal);
  // Without a refusal, the model is right without the carried files.
  return RepeatedSlice{*stored, *stored, *refusal};
}

}  // namespace

Result<std::string> find_required_dropped_file(const SplitCheckContext& context, int slice_count) {
  std::deque<RepeatedSlice> slices;
  for (int index = 0; index < slice_count; ++index) {
    const Result<RepeatedSlice> slice = repeat_slice(context, index, slices);
    RETURN_IF_ERROR(slice);
    if (!slice->refusal.empty()) return slice->refusal;
    slices.push_back(*slice);
    if (slices.size() <= 2) continue;
    remove_files(slices.front().stored);
    remove_files(slices.front().complete);
    slices.pop_front();
  }
  return std::string();
}

}  // namespace parareal::restart
