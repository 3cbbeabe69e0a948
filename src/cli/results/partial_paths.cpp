#include "cli/results/partial_paths.h"

#include "common/atomic_file.h"
#include "common/file.h"
#include "result/job_result.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

std::string format_partial_name(int number) {
  return number == 1 ? "partial" : fmt::format("partial-{}", number);
}

bool is_unused(const fs::path& path) { return !fs::exists(fs::symlink_status(path)); }

}  // namespace

fs::path choose_partial_file_path(const fs::path& path) {
  // The temporary file lies beside the target of a symbolic link.
  const fs::path target = fs::weakly_canonical(fs::absolute(path));
  for (int number = 1;; ++number) {
    fs::path candidate = target;
    candidate.replace_extension("." + format_partial_name(number) + target.extension().string());
    if (is_unused(candidate) && is_unused(get_second_path(candidate))) return candidate;
  }
}

Result<fs::path> commit_partial_directory(const fs::path& staging_path, const fs::path& directory,
                                          const std::string& partial_label) {
  RETURN_IF_ERROR(replace_file(staging_path / kPartialLabelFileName, partial_label));
  RETURN_IF_ERROR(create_directories_durably(directory));
  int number = 1;
  while (!is_unused(directory / format_partial_name(number))) ++number;
  const fs::path path = directory / format_partial_name(number);
  fs::rename(staging_path, path);
  RETURN_IF_ERROR(sync_path(directory));
  return path;
}

std::string format_failure_label(int finished_slice_count, int slice_count,
                                 const std::string& cause) {
  return fmt::format("Partial result of a failed solve: {} of {} slices.\n{}\n",
                     finished_slice_count, slice_count, cause);
}

}  // namespace parareal::cli
