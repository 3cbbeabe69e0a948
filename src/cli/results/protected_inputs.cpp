#include "cli/results/protected_inputs.h"

#include <sys/stat.h>

#include <set>

#include "bundle/packing/bundle_builder.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

namespace fs = std::filesystem;

ProtectedInputs::ProtectedInputs(std::span<const LoadedJob> jobs)
    : sources_(std::make_shared<Sources>()) {
  std::set<fs::path> visited_paths;
  const auto add_with_ancestors = [&](fs::path path, const std::string& source) {
    for (; visited_paths.insert(path).second; path = path.parent_path()) {
      if (struct stat status{}; stat(path.c_str(), &status) == 0)
        sources_->try_emplace({status.st_dev, status.st_ino}, source);
    }
  };
  const auto add_paths = [&](const std::vector<fs::path>& paths, const std::string& source) {
    for (const fs::path& path : paths) {
      // They have different ancestors if the path has a symbolic link.
      add_with_ancestors(fs::absolute(path), source);
      std::error_code ignored_error;
      add_with_ancestors(fs::canonical(path, ignored_error), source);
    }
  };
  std::set<const PackedBundle*> bundles;
  for (const LoadedJob& job : jobs) {
    add_paths(job.input_paths, job.source);
    if (job.packed_bundle && bundles.insert(job.packed_bundle.get()).second)
      add_paths(job.packed_bundle->get_named_paths(), job.source);
  }
}

Result<void> ProtectedInputs::check_replaceable(const fs::path& path) const {
  struct stat status{};
  if (!sources_ || stat(path.c_str(), &status) != 0) return {};
  const auto source = sources_->find({status.st_dev, status.st_ino});
  if (source == sources_->end()) return {};
  return make_error(ErrorCode::kConflict, "the output {} would replace an input of {}",
                    path.string(), source->second);
}

}  // namespace parareal::cli
