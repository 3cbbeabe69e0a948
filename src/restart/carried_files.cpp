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

// Whether the launch that has written `files` fails, or writes others, without the start files that
// `is_omitted` selects.
Result<bool> depends_on_files(const SplitCheckContext& context, int64_t start_step,
                              int64_t end_step, const LaunchFiles* previous,
                              const LaunchFiles& files, const NamePredicate& is_omitted) {
  const Result<LaunchFiles> others =
      context.run_launch(start_step, end_step, previous, "", {.is_omitted = is_omitted});
  if (!others && is_model_error(others.error())) return true;
  RETURN_IF_ERROR(others);
  const Result<bool> is_equal = has_equal_written_files(context, files, *others);
  remove_files(*others);
  RETURN_IF_ERROR(is_equal);
  return !*is_equal;
}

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

void record_carried_files(std::span<const LaunchFile> state, pb::CarriedFileEvidence& evidence) {
  std::set<uint64_t> mask_keys, name_keys;
  std::set<std::string> entries;
  for (const LaunchFile& file : state) {
    entries.insert(fmt::format("{}/{}/", file.is_carried, file.name));
    if (!file.is_carried) {
      name_keys.insert(compute_evidence_key(file.name));
    } else if (const uint64_t key = compute_mask_key(file.name);
               !std::ranges::binary_search(evidence.required_mask_keys(), key)) {
      mask_keys.insert(key);
    }
  }
  std::string listing;
  for (const std::string& entry : entries) listing += entry;
  const uint64_t listing_key = mask_keys.empty() ? 0 : compute_evidence_key(listing);
  // A model's choice among its restart files changes only with their names.
  if (listing_key == evidence.listing_key()) mask_keys.clear();
  if (mask_keys.empty()) name_keys.clear();
  evidence.set_listing_key(listing_key);
  evidence.mutable_untested_mask_keys()->Assign(mask_keys.begin(), mask_keys.end());
  evidence.mutable_written_name_keys()->Assign(name_keys.begin(), name_keys.end());
}

Result<bool> find_required_files(const SplitCheckContext& context, int64_t start_step,
                                 int64_t end_step, const LaunchFiles& files,
                                 pb::CarriedFileEvidence& evidence) {
  const std::set<uint64_t> untested_keys(evidence.untested_mask_keys().begin(),
                                         evidence.untested_mask_keys().end());
  if (untested_keys.empty()) return false;
  const auto depends_on_masks = [&](const std::set<uint64_t>& mask_keys) {
    return depends_on_files(context, start_step, end_step, nullptr, files,
                            [&](const std::string& name) {
                              return mask_keys.contains(compute_mask_key(name)) &&
                                     !std::ranges::binary_search(evidence.written_name_keys(),
                                                                 compute_evidence_key(name));
                            });
  };
  Result<bool> is_dependent = depends_on_masks(untested_keys);
  if (!is_dependent || !*is_dependent) return is_dependent;
  std::set<uint64_t> required_keys;
  for (const uint64_t key : untested_keys) {
    if (untested_keys.size() > 1) is_dependent = depends_on_masks({key});
    RETURN_IF_ERROR(is_dependent);
    if (*is_dependent) required_keys.insert(key);
  }
  if (required_keys.empty()) required_keys = untested_keys;  // Any one of them suffices.
  required_keys.insert(evidence.required_mask_keys().begin(), evidence.required_mask_keys().end());
  evidence.mutable_required_mask_keys()->Assign(required_keys.begin(), required_keys.end());
  return true;
}

Result<void> check_restart_at_end(const SplitCheckContext& context, const LaunchFiles& files) {
  if (!has_carried_files(files.state)) return {};
  const int64_t start_step = context.options.boundary_steps.front();
  const int64_t restart_step = context.options.boundary_steps.back();
  const int64_t end_step = 2 * restart_step - start_step;
  const Result<LaunchFiles> next = context.run_launch(restart_step, end_step, &files);
  if (!next && is_model_error(next.error())) return {};
  RETURN_IF_ERROR(next);
  std::set<std::string> carried_names;
  for (const LaunchFile& file : files.state) {
    if (file.is_carried) carried_names.insert(file.name);
  }
  const Result<bool> is_dependent =
      depends_on_files(context, restart_step, end_step, &files, *next,
                       [&](const std::string& name) { return carried_names.contains(name); });
  RETURN_IF_ERROR(is_dependent);
  if (!*is_dependent) return {};
  const Result<LaunchFiles> whole = context.run_launch(start_step, end_step, nullptr);
  if (!whole && is_model_error(whole.error())) return {};
  RETURN_IF_ERROR(whole);
  const Result<std::string> difference = context.compare_files(
      pb::InspectionRequest::OPERATION_COMPARE_STATES, next->state, whole->state);
  RETURN_IF_ERROR(difference);
  if (difference->empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "restarting changes the model's state: steps {} to {} with a restart at step "
                    "{} differ from one launch: {}. {}",
                    start_step, end_step, restart_step, *difference, kCarriedFileRemedy);
}

}  // namespace parareal::restart
