// A destination of a command model's result, with one directory for each slice.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>

#include "storage/blob_file.h"

namespace parareal::cli {

// The files are written to a hidden staging directory, which the destructor removes, so that the
// destination never holds a truncated file.
class SliceDirectories {
 public:
  // `slice_names` are those of the whole result. If `is_exclusive`, fails if `path` holds another
  // slice, which would pass for part of it.
  static Result<std::unique_ptr<SliceDirectories>> create(const std::filesystem::path& path,
                                                          const std::set<std::string>& slice_names,
                                                          bool is_exclusive);
  SliceDirectories(const SliceDirectories&) = delete;
  ~SliceDirectories();

  // Either archive may be null. Thread-safe.
  Result<void> write_slice(const std::string& name, const nlohmann::json& description,
                           const BlobFile* state, const BlobFile* outputs) const;
  // A null `run_description` and an empty `partial_label` are not written.
  Result<void> commit(const nlohmann::json& run_description, const std::string& partial_label);

 private:
  SliceDirectories(std::filesystem::path path, std::filesystem::path staging_path,
                   bool is_exclusive)
      : path_(std::move(path)),
        staging_path_(std::move(staging_path)),
        is_exclusive_(is_exclusive) {}

  Result<void> commit_slice(const std::filesystem::path& staged_path) const;
  void replace_entry(const std::filesystem::path& source,
                     const std::filesystem::path& target) const;

  const std::filesystem::path path_;
  const std::filesystem::path staging_path_;
  const bool is_exclusive_;
};

}  // namespace parareal::cli
