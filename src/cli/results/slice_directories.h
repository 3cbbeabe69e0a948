// A destination of a command model's result, with one directory for each slice.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>

#include "cli/results/partial_paths.h"
#include "cli/results/protected_inputs.h"
#include "storage/blob_file.h"

namespace parareal::cli {

// The files are written to a hidden staging directory, which the destructor removes, so that the
// destination never holds a truncated file.
class SliceDirectories {
 public:
  // `path` exists, and `slice_names` are those of the whole result. Fails if one of them is an
  // input or no slice and, if `is_exclusive`, if `path` holds another slice, which would pass for
  // part of it.
  static Result<void> check_entries(const std::filesystem::path& path,
                                    const std::set<std::string>& slice_names, bool is_exclusive,
                                    const ProtectedInputs& inputs);
  // Applies check_entries.
  static Result<std::unique_ptr<SliceDirectories>> create(const std::filesystem::path& path,
                                                          const std::set<std::string>& slice_names,
                                                          bool is_exclusive,
                                                          const ProtectedInputs& inputs);
  SliceDirectories(const SliceDirectories&) = delete;
  ~SliceDirectories();

  // Either archive may be null. Thread-safe.
  Result<void> write_slice(const std::string& name, const nlohmann::json& description,
                           const BlobFile* state, const BlobFile* outputs) const;
  // Fails if a staged slice would replace one of another result that has added or modified files,
  // which would be deleted with it.
  Result<void> check_replaced_slices();
  // For commit_separately.
  Result<void> stage_description(const nlohmann::json& run_description) const;
  // A null `run_description` and an empty `partial_label` are not written. First applies
  // check_replaced_slices, unless that has succeeded.
  Result<void> commit(const nlohmann::json& run_description, const std::string& partial_label);
  // In place of `commit`. Applies commit_partial_directory.
  Result<std::filesystem::path> commit_separately(const std::string& partial_label) const {
    return commit_partial_directory(staging_path_, path_, partial_label);
  }

 private:
  SliceDirectories(std::filesystem::path path, std::filesystem::path staging_path,
                   bool is_exclusive)
      : path_(std::move(path)),
        staging_path_(std::move(staging_path)),
        is_exclusive_(is_exclusive) {}

  Result<void> commit_slice(const std::filesystem::path& staged_path,
                            bool replaces_other_slice) const;
  void replace_entry(const std::filesystem::path& source,
                     const std::filesystem::path& target) const;

  const std::filesystem::path path_;
  const std::filesystem::path staging_path_;
  const bool is_exclusive_;
  // The staged slices that replace other ones, once they are checked.
  std::optional<std::set<std::filesystem::path>> replacing_slices_;
};

}  // namespace parareal::cli
