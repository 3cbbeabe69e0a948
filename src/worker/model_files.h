// The files that determine a model's results: its own, and the programs that it runs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/file.h"

namespace parareal {

// Besides a model's own file, these count, all in its directory:
// - each executable or shared library whose name occurs in a file that counts;
// - everything under NAME.d/.
// If NAME.build-id exists, it stands for all ELF files in the digest.
class ModelFiles {
 public:
  static Result<ModelFiles> collect_for_library(const std::string& name,
                                                const std::filesystem::path& path);
  // The interpreter holds a snapshot of the files at `source_paths`, with `source_digest`.
  static Result<ModelFiles> collect_for_sources(const std::string& name,
                                                const std::filesystem::path& directory,
                                                std::span<const std::string> source_paths,
                                                const std::string& source_digest);

  // Independent of the directory's path.
  Digest compute_combined_digest() const;
  // Fails if a file was written since it was collected or last passed check_contents.
  Result<void> check_unwritten() const;
  // Fails if a file has other bytes than when it was collected. Reads only files that were written.
  Result<void> check_contents();
  // Once the library of collect_for_library is mapped, only a write to that inode affects it.
  void follow_library_inode();

 private:
  struct File {
    std::filesystem::path path;
    std::filesystem::path watched_path;
    std::string write_stamp;
    Digest digest;
    bool is_elf;
  };

  explicit ModelFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}
  Result<void> add_file(const std::filesystem::path& path);
  Result<void> add_named_programs(std::string_view content, const std::filesystem::path& directory,
                                  int depth);
  Result<void> add_declared_files(const std::string& name);

  std::filesystem::path directory_;
  std::vector<File> files_;
  std::string source_digest_;
  std::string build_id_;
  FileDescriptor library_;
};

}  // namespace parareal
