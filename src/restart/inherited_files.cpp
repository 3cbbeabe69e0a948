#include "restart/inherited_files.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "restart/carried_files.h"
#include "restart/output_kinds.h"

namespace parareal::restart {
namespace {

// The restart files of `files` whose names `others` has too.
std::vector<LaunchFile> list_common_files(const LaunchFiles& files, const LaunchFiles& others) {
  std::set<std::string> names;
  for (const LaunchFile& file : others.state) names.insert(file.name);
  names.erase(kCarriedFileListName);
  std::vector<LaunchFile> common_files = files.state;
  std::erase_if(common_files, [&](const LaunchFile& file) { return !names.contains(file.name); });
  return common_files;
}

// One launch may rebuild a file that the other keeps, as `make` does. If that file is of
// model.directory, only the former's state has it.
Result<bool> has_equal_result(const SplitCheckContext& context, const LaunchFiles& files,
                              const LaunchFiles& others) {
  const std::vector<LaunchFile> common_files = list_common_files(files, others);
  if (common_files.size() <
      std::min(list_common_files(files, files).size(), list_common_files(others, others).size())) {
    return false;
  }
  Result<bool> is_equal = context.is_identical(common_files, list_common_files(others, files));
  return is_equal && *is_equal ? context.is_identical(files.outputs, others.outputs) : is_equal;
}

// Both orders of the names give each pair of files both orders. Returns the refusal, or an empty
// string.
Result<std::string> test_time_orders(const SplitCheckContext& context, const LaunchChain& slice) {
  const LaunchFiles& files = slice.launches.front();
  if (files.newest_start_file_count < 2) return std::string();
  for (const int direction : {1, -1}) {
    const Result<LaunchFiles> others =
        context.run_launch(slice.steps[0], slice.steps[1], nullptr, "",
                           {.is_probe = true, .time_direction = direction});
    if (!others && is_probe_failure(others.error())) continue;
    RETURN_IF_ERROR(others);
    const Result<bool> is_equal = has_equal_result(context, files, *others);
    remove_files(*others);
    RETURN_IF_ERROR(is_equal);
    if (*is_equal) continue;
    return fmt::format(
        "the launch from step {} depends on the modification times of {}", slice.steps[0],
        files.start_files.empty()
            ? "the restart files in model.directory, which a bundle does not keep. Remove all "
              "but those from which the run starts"
            : "restart files that one launch has written, which a state does not keep. Let the "
              "command remove all but the last of them");
  }
  return std::string();
}

// Returns the first launch from the run's start that writes a restart file whose name differs from
// `name` only in numbers, and its successor. They may lie after the run's end. Fails like a launch
// if none of `max_launch_count` does. `earlier` gets the launches before them.
Result<LaunchChain> find_similar_restart(const SplitCheckContext& context, const LaunchChain& slice,
                                         const std::string& name, int max_launch_count,
                                         LaunchChain& earlier) {
  const int64_t multiple = context.options.step_multiple;
  const int64_t step_count = (slice.steps[1] - slice.steps[0] + multiple - 1) / multiple * multiple;
  const auto is_similar = [mask = mask_numbers(name)](const LaunchFile& file) {
    return !file.is_carried && mask_numbers(file.name) == mask;
  };
  for (int index = 0; index < max_launch_count; ++index) {
    LaunchChain pair{.steps = {earlier.steps.back()},
                     .time_zone = "",
                     .start = earlier.get_previous_launch(index),
                     .is_probe = true};
    const int64_t step = pair.steps[0] + step_count;
    if (step == slice.steps[1]) {
      pair.append_launch(step, slice.launches.front());
    } else {
      RETURN_IF_ERROR(pair.extend(context, step));
    }
    if (std::ranges::any_of(pair.launches[0].state, is_similar)) {
      RETURN_IF_ERROR(pair.extend(context, step + step_count));
      return pair;
    }
    earlier.append_launch(step, pair.launches[0]);
    if (index > 0) remove_files(pair.launches[0].outputs);
    if (index > 1) remove_files(earlier.launches[index - 1].state);
  }
  return make_probe_failure(
      make_error(ErrorCode::kModelFailure, "none has written a file like {}", name));
}

// The first slice may read an older file than `name` on purpose or by mistake. A later restart
// after such a file can be compared with one launch, and shows which. If `is_displaced`, the slice
// is known to ignore `name` for an older file, and only a restart that does so too clears it.
Result<bool> is_mistaken(const SplitCheckContext& context, const LaunchChain& slice,
                         const std::string& name, bool is_displaced) {
  constexpr int kMaxLaunchCount = 12;  // Monthly slices, and a file for each year.
  LaunchChain earlier{{slice.steps[0]}, ""};
  const Result<LaunchChain> pair =
      find_similar_restart(context, slice, name, is_displaced ? kMaxLaunchCount : 1, earlier);
  const Result<std::string> refusal = pair ? compare_with_one_launch(context, *pair) : pair.error();
  if (!refusal && is_probe_failure(refusal.error())) {
    if (is_displaced) return true;
    const Result<bool> is_used =
        uses_preceding_launch(context, slice.steps[0], slice.steps[1], slice.launches.front());
    RETURN_IF_ERROR(is_used);
    return !*is_used;
  }
  RETURN_IF_ERROR(refusal);
  if (!refusal->empty() || !is_displaced) return !refusal->empty();
  const Result<std::string> later_name = find_displaced_file(
      context, pair->steps[1], pair->steps[2], &pair->launches[0], pair->launches[1]);
  RETURN_IF_ERROR(later_name);
  return mask_numbers(*later_name) != mask_numbers(name);
}

// Returns the refusal, or an empty string.
Result<std::string> test_file_choice(const SplitCheckContext& context, const LaunchChain& slice) {
  const LaunchFiles& files = slice.launches.front();
  Result<std::string> name =
      find_displaced_file(context, slice.steps[0], slice.steps[1], nullptr, files);
  RETURN_IF_ERROR(name);
  const bool is_displaced = !name->empty();
  if (!is_displaced)
    name = find_file_with_required_predecessor(context, slice.steps[0], slice.steps[1], files);
  if (!name || name->empty()) return name;
  const Result<bool> is_refused = is_mistaken(context, slice, *name, is_displaced);
  RETURN_IF_ERROR(is_refused);
  if (!*is_refused) return std::string();
  return fmt::format("the launch from step {} reads an older restart file instead of {}. {}",
                     slice.steps[0], *name, kCarriedFileRemedy);
}

}  // namespace

Result<void> check_inherited_files(const SplitCheckContext& context,
                                   const LaunchChain& first_slice) {
  for (const auto test : {test_time_orders, test_file_choice}) {
    const Result<std::string> refusal = test(context, first_slice);
    RETURN_IF_ERROR(refusal);
    if (refusal->empty()) continue;
    RETURN_IF_ERROR(check_repeated_launch(context, first_slice, 0));
    return make_error(ErrorCode::kInvalidArgument, "restarting changes the model's state: {}",
                      *refusal);
  }
  return {};
}

}  // namespace parareal::restart
