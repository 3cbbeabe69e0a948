#include "restart/carried_files.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <string>
#include <vector>

#include "restart/output_kinds.h"
#include "restart/restart_evidence.h"

namespace parareal::restart {
namespace {

uint64_t compute_mask_key(const std::string& name) {
  return compute_evidence_key(mask_numbers(name));
}

std::vector<LaunchFile> list_written_files(std::span<const LaunchFile> state) {
  std::vector<LaunchFile> files;
  std::ranges::remove_copy_if(state, std::back_inserter(files), &LaunchFile::is_carried);
  return files;
}

// The files of a slice's start state with some masks.
struct StartFileSelection {
  std::set<uint64_t> carried_keys{};
  std::set<uint64_t> written_keys{};
};

StartFileSelection select_all_start_files(const LaunchFiles& files) {
  StartFileSelection selection;
  for (const auto& [name, is_carried] : files.start_files)
    (is_carried ? selection.carried_keys : selection.written_keys).insert(compute_mask_key(name));
  return selection;
}

// Repeats the launch that has written `files` without some of its start files.
struct RepeatedLaunch {
  Result<LaunchFiles> run_without(const StartFileSelection& omitted) const {
    const auto is_omitted = [&](const std::string& name) {
      const auto entry = files.start_files.find(name);
      return entry != files.start_files.end() &&
             (entry->second ? omitted.carried_keys : omitted.written_keys)
                 .contains(compute_mask_key(name));
    };
    return context.run_launch(start_step, end_step, previous, "",
                              {.is_omitted = is_omitted, .carries_files = true, .is_probe = true});
  }

  // Whether it then fails, or writes other files than `reference`.
  Result<bool> differs_without(const StartFileSelection& omitted,
                               const LaunchFiles& reference) const {
    const Result<LaunchFiles> others = run_without(omitted);
    if (!others && is_probe_failure(others.error())) return true;
    RETURN_IF_ERROR(others);
    const Result<bool> is_equal = has_equal_written_files(context, reference, *others);
    remove_files(*others);
    RETURN_IF_ERROR(is_equal);
    return !*is_equal;
  }

  // Whether the launch succeeds without the carried files, and then depends on the written ones.
  Result<bool> uses_written_files(const StartFileSelection& selection) const {
    const Result<LaunchFiles> others = run_without({.carried_keys = selection.carried_keys});
    if (!others && is_probe_failure(others.error())) return false;
    RETURN_IF_ERROR(others);
    Result<bool> is_equal = has_equal_written_files(context, files, *others);
    RETURN_IF_ERROR(is_equal);
    Result<bool> is_used = *is_equal ? false : differs_without(selection, *others);
    remove_files(*others);
    return is_used;
  }

  const SplitCheckContext& context;
  const int64_t start_step;
  const int64_t end_step;
  const LaunchFiles& files;
  const LaunchFiles* previous = nullptr;  // As LaunchRequest::previous.
};

}  // namespace

bool has_carried_files(std::span<const LaunchFile> state) {
  return std::ranges::any_of(state, &LaunchFile::is_carried);
}

Result<bool> has_equal_written_files(const SplitCheckContext& context, const LaunchFiles& files,
                                     const LaunchFiles& others) {
  Result<bool> is_equal =
      context.is_identical(list_written_files(files.state), list_written_files(others.state));
  return is_equal && *is_equal ? context.is_identical(files.outputs, others.outputs) : is_equal;
}

Result<std::string> find_displaced_file(const SplitCheckContext& context, int64_t start_step,
                                        int64_t end_step, const LaunchFiles* previous,
                                        const LaunchFiles& files) {
  const auto [carried_keys, written_keys] = select_all_start_files(files);
  if (carried_keys.empty()) return std::string();
  const RepeatedLaunch launch{context, start_step, end_step, files, previous};
  const Result<bool> is_dependent = launch.differs_without({.carried_keys = carried_keys}, files);
  RETURN_IF_ERROR(is_dependent);
  if (!*is_dependent) return std::string();
  for (const uint64_t written_key : written_keys) {
    const Result<LaunchFiles> others = launch.run_without({.written_keys = {written_key}});
    if (!others && !is_probe_failure(others.error())) return others.error();
    std::set<std::set<uint64_t>> candidates;
    if (others) {
      const Result<bool> is_ignored = has_equal_written_files(context, files, *others);
      remove_files(*others);
      RETURN_IF_ERROR(is_ignored);
      if (!*is_ignored) continue;
      // The launch may need other carried files than those that it mistakes.
      candidates.insert(carried_keys);
      for (const uint64_t key : carried_keys) candidates.insert(std::set{key});
    } else if (carried_keys.contains(written_key)) {
      // A failure shows only that the file must exist, not that the model reads it.
      candidates.insert(std::set{written_key});
    }
    for (const std::set<uint64_t>& keys : candidates) {
      const Result<bool> is_displaced = launch.uses_written_files({keys, {written_key}});
      RETURN_IF_ERROR(is_displaced);
      if (!*is_displaced) continue;
      const auto file = std::ranges::find_if(files.start_files, [&](const auto& entry) {
        return !entry.second && compute_mask_key(entry.first) == written_key;
      });
      return file->first;
    }
  }
  return std::string();
}

Result<std::string> find_file_with_required_predecessor(const SplitCheckContext& context,
                                                        int64_t start_step, int64_t end_step,
                                                        const LaunchFiles& files) {
  const RepeatedLaunch launch{context, start_step, end_step, files};
  std::set<uint64_t> untested_keys = select_all_start_files(files).carried_keys;
  for (const auto& [name, is_carried] : files.start_files) {
    const uint64_t key = compute_mask_key(name);
    if (is_carried || untested_keys.erase(key) == 0) continue;
    const Result<bool> is_dependent = launch.differs_without({.carried_keys = {key}}, files);
    RETURN_IF_ERROR(is_dependent);
    if (*is_dependent) return name;
  }
  return std::string();
}

Result<bool> uses_preceding_launch(const SplitCheckContext& context, int64_t start_step,
                                   int64_t end_step, const LaunchFiles& files) {
  return RepeatedLaunch{context, start_step, end_step, files}.differs_without(
      {.written_keys = select_all_start_files(files).written_keys}, files);
}

}  // namespace parareal::restart
