// The files that determine a model's results: its own, its data, and the programs that it runs.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/file.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// The files in its directory that a Python model has opened, other than its sources.
struct OpenedFiles {
  struct ReadFile {
    std::filesystem::path relative_path;
    std::string write_stamp;  // When it was first opened. Empty if unknown.
    bool is_writable;
  };
  std::vector<ReadFile> read_files;
  bool has_written_files = false;
};

// Besides a model's own file, its ID covers these, all in its directory:
// - each executable or shared library whose name occurs in a covered file;
// - everything under NAME.d/, except Python's bytecode caches.
// Stored runs have such IDs, so further files are part of a job's pb::ModelFingerprint instead.
// If NAME.build-id exists, it stands for all ELF files.
class ModelFiles {
 public:
  static Result<ModelFiles> collect_for_library(const std::string& name,
                                                const std::filesystem::path& path);
  // The interpreter holds a snapshot of the files at `source_paths`, with `source_digest`.
  static Result<ModelFiles> collect_for_sources(const std::string& name,
                                                const std::filesystem::path& directory,
                                                std::span<const std::string> source_paths,
                                                const std::string& source_digest);
  // Fails if another process wrote one of them after the model had opened it.
  Result<void> add_opened_files(const OpenedFiles& opened_files);

  // Independent of the directory's path. Release 8fb0f03 included the bytecode caches.
  Digest compute_combined_digest(bool includes_bytecode) const;
  // Without the probe_digest.
  pb::ModelFingerprint compute_fingerprint() const;
  Result<void> check_fingerprint(const pb::ModelFingerprint& expected) const;
  // A link has no target, or NAME.d/ is empty, as before a file system is mounted.
  bool has_missing_files() const { return has_missing_files_; }

  // Fails if a file was written since it was collected or last passed check_contents.
  Result<void> check_unwritten();
  // Fails if a file has other bytes than when it was collected. Reads only files that were written.
  Result<void> check_contents();
  // Once the library of collect_for_library is mapped, only a write to that inode affects it.
  void follow_library_inode(const std::filesystem::path& path);

 private:
  enum class Role { kIdentity, kPossibleProgram, kData };
  struct File {
    Role role;
    std::filesystem::path watched_path;
    std::string write_stamp;
    Digest digest;
    bool is_elf;
    bool is_sparsely_hashed = false;
  };

  ModelFiles(const std::string& name, const std::filesystem::path& directory)
      : directory_(directory), data_directory_(directory / (name + ".d")) {}
  Result<void> add_file(const std::filesystem::path& path, Role role);
  Result<void> add_named_programs(const std::filesystem::path& path, std::string_view content,
                                  Role role);
  Result<void> add_remaining_files(const std::string& name);
  Result<std::set<std::filesystem::path>> list_data_directory();
  Result<void> check_data_directory();
  static Result<File> read_data_file(const std::filesystem::path& path, bool is_sparsely_hashed);
  bool has_content_hash(const File& file, uint64_t content_hash) const;
  // Searches the directory for the path hashes that are the keys of `content_hashes`.
  std::optional<std::filesystem::path> find_edited_file(
      std::map<uint64_t, uint64_t> content_hashes) const;
  Digest compute_path_digest(const std::filesystem::path& path) const;
  Digest get_portable_digest(const File& file) const;

  std::filesystem::path directory_;
  std::filesystem::path data_directory_;
  std::map<std::filesystem::path, File> files_;
  std::set<std::filesystem::path> possible_program_paths_;  // Not yet added.
  std::set<std::filesystem::path> bytecode_paths_;
  // Of the directories and dangling links under NAME.d/.
  std::map<std::filesystem::path, std::string> listing_stamps_;
  std::string source_digest_;
  std::string build_id_;
  FileDescriptor library_;
  int64_t hashed_data_size_bytes_ = 0;
  bool has_written_files_ = false;
  bool has_missing_files_ = false;
};

}  // namespace parareal
