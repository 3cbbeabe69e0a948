#include "cli/results/slice_directories.h"

#include <nlohmann/json.hpp>

#include "cli/jobs/command_state.h"
#include "cli/support/temporary_paths.h"
#include "command/archive.h"
#include "common/atomic_file.h"
#include "result/command_result.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxDescriptionSizeBytes = size_t{16} << 20;

std::vector<fs::path> list_entries(const fs::path& directory) {
  return {fs::directory_iterator(directory), fs::directory_iterator()};
}

// Returns an empty string if the description of `slice_path` has no such digest.
std::string read_stored_digest(const fs::path& slice_path, const char* key) {
  const Result<std::string> text =
      read_file(slice_path / kSliceDescriptionName, kMaxDescriptionSizeBytes);
  auto description = nlohmann::json::parse(text ? *text : "", nullptr, /*allow_exceptions=*/false);
  return description.is_object() && description[key].is_string() ? description[key] : "";
}

// Returns whether `target` is another slice than the staged one. Fails if it is, and has files
// other than those that its description names.
Result<bool> check_replaced_slice(const fs::path& staged_path, const fs::path& target) {
  if (!fs::exists(target)) return false;
  const Result<std::string> description =
      read_file(staged_path / kSliceDescriptionName, kMaxDescriptionSizeBytes);
  RETURN_IF_ERROR(description);
  const Result<std::string> old_description =
      read_file(target / kSliceDescriptionName, kMaxDescriptionSizeBytes);
  RETURN_IF_ERROR(old_description);
  if (*description == *old_description) return false;
  for (const auto& [name, key] :
       {std::pair{kStateDirectoryName, "sha256"}, {kOutputsDirectoryName, "outputs_sha256"}}) {
    if (!fs::is_directory(target / name) || fs::is_empty(target / name)) continue;
    const fs::path archive_path = staged_path / "replaced.tar";
    const Result<BlobFile> archive = pack_directory(target / name, archive_path);
    fs::remove(archive_path);
    RETURN_IF_ERROR(archive);
    if (format_hex(archive->digest) == read_stored_digest(target, key)) continue;
    return make_error(ErrorCode::kConflict,
                      "{} belongs to another result, and its files were changed after they were "
                      "written; delete it, or choose another path",
                      (target / name).string());
  }
  return true;
}

// Moves the files under `source`, and keeps any others under `target`.
Result<void> merge_directory(const fs::path& source, const fs::path& target) {
  for (const fs::path& entry : list_entries(source)) {
    const fs::path path = target / entry.filename();
    if (fs::is_directory(entry) && fs::is_directory(path)) {
      RETURN_IF_ERROR(merge_directory(entry, path));
    } else {
      fs::rename(entry, path);
    }
  }
  return sync_path(target);
}

}  // namespace

Result<void> SliceDirectories::check_entries(const fs::path& path,
                                             const std::set<std::string>& slice_names,
                                             bool is_exclusive, const ProtectedInputs& inputs) {
  if (!fs::is_directory(path))
    return make_error(ErrorCode::kConflict, "{} is a file; expected a directory", path.string());
  for (const fs::path& entry : list_entries(path)) {
    const std::string name = entry.filename();
    if (slice_names.contains(name)) RETURN_IF_ERROR(inputs.check_replaceable(entry));
    std::error_code ignored_error;
    const bool is_slice = fs::exists(entry / kSliceDescriptionName, ignored_error);
    if (slice_names.contains(name) && !is_slice) {
      return make_error(ErrorCode::kConflict,
                        "{} exists and is not the directory of a slice; expected another path",
                        entry.string());
    }
    if (!is_slice || !is_exclusive || slice_names.contains(name) || !name.starts_with("slice_"))
      continue;
    return make_error(ErrorCode::kConflict,
                      "{} holds {}, which is not part of this result; expected a directory without "
                      "the slices of a longer run",
                      path.string(), name);
  }
  return {};
}

Result<std::unique_ptr<SliceDirectories>> SliceDirectories::create(
    const fs::path& path, const std::set<std::string>& slice_names, bool is_exclusive,
    const ProtectedInputs& inputs) {
  fs::path destination = fs::weakly_canonical(fs::absolute(path));
  if (!destination.has_filename()) destination = destination.parent_path();
  // A new directory appears with one rename. An existing one may be a mount point.
  const bool is_new = !fs::exists(destination);
  if (!is_new) RETURN_IF_ERROR(check_entries(destination, slice_names, is_exclusive, inputs));
  const fs::path staging_path =
      add_temporary_suffix((is_new ? destination.parent_path() : destination) / ".parareal");
  register_temporary_path(staging_path);
  RETURN_IF_ERROR(create_directories_durably(staging_path));
  return std::unique_ptr<SliceDirectories>(
      new SliceDirectories(destination, staging_path, is_exclusive));
}

SliceDirectories::~SliceDirectories() {
  std::error_code ignored_error;
  fs::remove_all(staging_path_, ignored_error);
}

Result<void> SliceDirectories::write_slice(const std::string& name,
                                           const nlohmann::json& description, const BlobFile* state,
                                           const BlobFile* outputs) const {
  const fs::path directory = staging_path_ / name;
  fs::create_directory(directory);
  if (state != nullptr) RETURN_IF_ERROR(unpack_archive(*state, directory / kStateDirectoryName));
  if (outputs != nullptr)
    RETURN_IF_ERROR(unpack_archive(*outputs, directory / kOutputsDirectoryName));
  for (const fs::path& path : fs::recursive_directory_iterator(directory))
    RETURN_IF_ERROR(sync_path(path));
  return replace_file(directory / kSliceDescriptionName, format_description_file(description));
}

Result<void> SliceDirectories::check_replaced_slices() {
  std::set<fs::path> replacing_slices;
  for (const fs::path& slice : list_entries(staging_path_)) {
    const Result<bool> is_replacing = check_replaced_slice(slice, path_ / slice.filename());
    RETURN_IF_ERROR(is_replacing);
    if (*is_replacing) replacing_slices.insert(slice);
  }
  replacing_slices_ = std::move(replacing_slices);
  return {};
}

Result<void> SliceDirectories::stage_description(const nlohmann::json& run_description) const {
  return replace_file(staging_path_ / kRunDescriptionName,
                      format_description_file(run_description));
}

Result<void> SliceDirectories::commit(const nlohmann::json& run_description,
                                      const std::string& partial_label) {
  const std::vector<fs::path> staged_slices = list_entries(staging_path_);
  const bool is_new = !fs::exists(path_);
  const fs::path& directory = is_new ? staging_path_ : path_;
  const fs::path label_path = directory / kPartialLabelFileName;
  if (!replacing_slices_) RETURN_IF_ERROR(check_replaced_slices());
  const std::set<fs::path> replacing_slices = replacing_slices_.value_or(std::set<fs::path>());
  // The label also covers the time in which the directory holds both old and new slices.
  if (!partial_label.empty() || (!is_new && is_exclusive_))
    RETURN_IF_ERROR(replace_file(label_path, partial_label));
  // It describes the replaced slices.
  if (is_exclusive_ && !replacing_slices.empty()) fs::remove(path_ / kRunDescriptionName);
  if (!is_new) {
    for (const fs::path& slice : staged_slices)
      RETURN_IF_ERROR(commit_slice(slice, replacing_slices.contains(slice)));
  }
  if (!run_description.is_null())
    RETURN_IF_ERROR(
        replace_file(directory / kRunDescriptionName, format_description_file(run_description)));
  RETURN_IF_ERROR(sync_path(directory));
  if (is_new) {
    fs::rename(staging_path_, path_);
    return sync_path(path_.parent_path());
  }
  if (partial_label.empty() && is_exclusive_) fs::remove(label_path);
  return sync_path(path_);
}

// The same slice keeps the user's files, and a state that this result lacks: the cluster may have
// released it.
Result<void> SliceDirectories::commit_slice(const fs::path& staged_path,
                                            bool replaces_other_slice) const {
  const fs::path target = path_ / staged_path.filename();
  if (!fs::exists(target)) {
    fs::rename(staged_path, target);
    return {};
  }
  if (!replaces_other_slice) return merge_directory(staged_path, target);
  // Another release, or a later failure, changes the description of the same state.
  if (fs::exists(staged_path / kStateDirectoryName) ||
      read_stored_digest(staged_path, "sha256") != read_stored_digest(target, "sha256")) {
    replace_entry(staged_path / kStateDirectoryName, target / kStateDirectoryName);
  }
  for (const char* name : {kOutputsDirectoryName, kSliceDescriptionName})
    replace_entry(staged_path / name, target / name);
  return sync_path(target);
}

// Removes `target` if there is no `source`.
void SliceDirectories::replace_entry(const fs::path& source, const fs::path& target) const {
  if (fs::is_directory(target)) fs::rename(target, add_temporary_suffix(staging_path_ / "old"));
  if (fs::exists(source)) fs::rename(source, target);
}

}  // namespace parareal::cli
