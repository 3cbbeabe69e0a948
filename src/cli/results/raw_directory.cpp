#include "cli/results/raw_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <vector>

#include "cli/support/interrupt.h"
#include "cli/support/stopwatch.h"
#include "cli/support/temporary_paths.h"
#include "cli/support/uncached_file.h"
#include "common/atomic_file.h"
#include "common/file.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

static_assert(std::endian::native == std::endian::little);

constexpr double kLockTimeoutS = 5;

bool is_slice_file(const fs::path& path) {
  return path.filename().native().starts_with("slice_") && path.extension() == ".f64";
}

bool is_step_file(const fs::path& path) {
  return path.filename().native().starts_with("step_") && path.extension() == ".f64";
}

// Single steps, and the steps before a series, such as its predecessor's, may share a directory.
Result<void> check_no_other_states(const fs::path& path, const std::set<std::string>& file_names,
                                   bool is_single_step) {
  if (file_names.empty()) return {};
  const auto get_order = [](const std::string& name) { return std::pair(name.size(), name); };
  const std::string first_name = std::ranges::min(file_names, {}, get_order);
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    const std::string name = entry.path().filename();
    const bool is_in_series =
        is_slice_file(first_name)
            ? is_slice_file(name)
            : !is_single_step && is_step_file(name) && get_order(name) > get_order(first_name);
    if (is_in_series && !file_names.contains(name)) {
      return make_error(ErrorCode::kConflict,
                        "--raw={} holds {}, which is not part of this result; expected a directory "
                        "without states of a longer run",
                        path.string(), name);
    }
  }
  return {};
}

}  // namespace

std::string format_slice_file_name(int slice_index) {
  return fmt::format("slice_{:05}.f64", slice_index);
}

Result<void> RawDirectory::check_entries(const fs::path& path,
                                         const std::set<std::string>& file_names,
                                         bool is_single_step, const ProtectedInputs& inputs) {
  for (const std::string& name : file_names) RETURN_IF_ERROR(inputs.check_replaceable(path / name));
  return check_no_other_states(path, file_names, is_single_step);
}

Result<std::unique_ptr<RawDirectory>> RawDirectory::create(const fs::path& path,
                                                           const std::set<std::string>& file_names,
                                                           bool is_single_step,
                                                           const ProtectedInputs& inputs) {
  fs::path destination = fs::weakly_canonical(fs::absolute(path));
  if (!destination.has_filename()) destination = destination.parent_path();
  // A new directory appears with one rename. An existing one may be a mount point.
  const bool is_new = !fs::exists(destination);
  if (!is_new) RETURN_IF_ERROR(check_entries(destination, file_names, is_single_step, inputs));
  const fs::path staging_path =
      add_temporary_suffix((is_new ? destination.parent_path() : destination) / ".parareal");
  register_temporary_path(staging_path);
  RETURN_IF_ERROR(create_directories_durably(staging_path));
  return std::unique_ptr<RawDirectory>(new RawDirectory(destination, staging_path, is_single_step));
}

RawDirectory::~RawDirectory() {
  std::error_code ignored_error;
  fs::remove_all(staging_path_, ignored_error);
}

Result<void> RawDirectory::write_file(const std::string& name,
                                      std::span<const double> values) const {
  return write_uncached_file(get_staged_path(name), std::as_bytes(values));
}

Result<void> RawDirectory::commit(const std::string& partial_label) {
  if (staging_path_.parent_path() != path_) {
    if (!partial_label.empty()) {
      RETURN_IF_ERROR(replace_file(staging_path_ / kPartialLabelFileName, partial_label));
    }
    RETURN_IF_ERROR(sync_path(staging_path_));
    if (std::rename(staging_path_.c_str(), path_.c_str()) == 0)
      return sync_path(path_.parent_path());
    if (errno != ENOTEMPTY && errno != EEXIST) return make_errno_error("rename to", path_);
    // Another command has created the directory meanwhile.
    fs::remove(staging_path_ / kPartialLabelFileName);
  }
  const fs::path label_path = path_ / kPartialLabelFileName;
  const std::vector<fs::path> files(fs::directory_iterator(staging_path_), {});
  // Concurrent commands commit in turn. The wait is limited, since the caller may hold the lock.
  const Result<FileDescriptor> directory = open_file(path_, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(directory);
  const Stopwatch wait_time;
  while (flock(directory->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         wait_time.get_elapsed_s() < kLockTimeoutS) {
    RETURN_IF_ERROR(sleep_interruptibly(std::chrono::milliseconds(10)));
  }
  std::set<std::string> file_names = kept_names_;
  for (const fs::path& file : files) file_names.insert(file.filename());
  RETURN_IF_ERROR(check_no_other_states(path_, file_names, is_single_step_));
  const auto is_kept_state = [&](const fs::path& file) {
    return (is_slice_file(file) || is_step_file(file)) && !file_names.contains(file.filename());
  };
  const bool keeps_partial_states =
      fs::exists(label_path) && std::ranges::any_of(fs::directory_iterator(path_), is_kept_state);
  // The label also covers the time in which the directory holds both old and new states.
  if (!partial_label.empty() || (files.size() > 1 && !keeps_partial_states)) {
    // A fatal signal removes the temporary file only if it is in the staging directory.
    RETURN_IF_ERROR(replace_file(get_staged_path(kPartialLabelFileName), partial_label));
    fs::rename(get_staged_path(kPartialLabelFileName), label_path);
    RETURN_IF_ERROR(sync_path(path_));
  }
  for (const fs::path& file : files) fs::rename(file, path_ / file.filename());
  if (partial_label.empty() && !keeps_partial_states) {
    // Without this fsync, a power loss could keep the removal and lose a rename.
    RETURN_IF_ERROR(sync_path(path_));
    fs::remove(label_path);
  }
  return sync_path(path_);
}

}  // namespace parareal::cli
