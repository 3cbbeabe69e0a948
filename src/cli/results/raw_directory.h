// A directory of states as files of little-endian float64.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <span>
#include <string>

#include "cli/results/partial_paths.h"
#include "cli/results/protected_inputs.h"
#include "common/result.h"

namespace parareal::cli {

std::string format_slice_file_name(int slice_index);

// The files are written to a hidden staging directory, which the destructor removes, so that the
// destination never holds a truncated file or, after an error, part of a result.
class RawDirectory {
 public:
  // Fails if the existing directory `path` holds state files other than `file_names` that would
  // pass for part of this result, or if one of those is an input.
  static Result<void> check_entries(const std::filesystem::path& path,
                                    const std::set<std::string>& file_names, bool is_single_step,
                                    const ProtectedInputs& inputs);
  // Applies check_entries.
  static Result<std::unique_ptr<RawDirectory>> create(const std::filesystem::path& path,
                                                      const std::set<std::string>& file_names,
                                                      bool is_single_step = false,
                                                      const ProtectedInputs& inputs = {});
  RawDirectory(const RawDirectory&) = delete;
  ~RawDirectory();

  // Thread-safe. The file is fsynced.
  Result<void> write_file(const std::string& name, std::span<const double> values) const;
  // For a caller that writes and fsyncs the file itself.
  std::filesystem::path get_staged_path(const std::string& name) const {
    return staging_path_ / name;
  }
  // These existing files are part of the result, and are not written again.
  void set_kept_names(std::set<std::string> names) { kept_names_ = std::move(names); }
  // A `partial_label` that is not empty is stored as the file PARTIAL.
  Result<void> commit(const std::string& partial_label);
  // In place of `commit`. Applies commit_partial_directory.
  Result<std::filesystem::path> commit_separately(const std::string& partial_label) const {
    return commit_partial_directory(staging_path_, path_, partial_label);
  }

 private:
  RawDirectory(std::filesystem::path path, std::filesystem::path staging_path, bool is_single_step)
      : path_(std::move(path)),
        staging_path_(std::move(staging_path)),
        is_single_step_(is_single_step) {}

  std::filesystem::path path_;
  std::filesystem::path staging_path_;
  bool is_single_step_;
  std::set<std::string> kept_names_;
};

}  // namespace parareal::cli
