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
#include "worker/fingerprint/file_identity.h"
#include "worker/fingerprint/open_log.h"

namespace parareal {

// Besides a model's own file, its ID covers these, all in its directory:
// - each executable or shared library whose name occurs in a covered file;
// - everything under NAME.d/, except Python's bytecode caches.
// Stored runs have such IDs, so further files are part of a job's pb::ModelFingerprint instead.
// If NAME.build-id exists, it stands for all ELF files and installed libraries.
class ModelFiles {
 public:
  // Release 8fb0f03 included bytecode caches, and extension modules despite a build ID.
  enum class DigestRules { kCurrent, kLegacy };
  using SourceDigests = std::map<DigestRules, std::string>;

  static Result<ModelFiles> collect_for_library(const std::string& name,
                                                const std::filesystem::path& path);
  // The interpreter holds a snapshot of the files at `source_paths`, with `source_digests`.
  static Result<ModelFiles> collect_for_sources(const std::string& name,
                                                const std::filesystem::path& directory,
                                                std::span<const std::string> source_paths,
                                                SourceDigests source_digests);
  // Adds those of an import or a constructor. Fails if another process wrote one of them after the
  // model had opened it.
  Result<void> add_used_files(const UsedFiles& used_files);
  // Records the FileOrigin of the files that a solver has created.
  void mark_solver_outputs(const FileAccesses& accesses) const;

  // Independent of the directory's path.
  Digest compute_combined_digest(DigestRules rules) const;
  // Without the probes.
  pb::ModelFingerprint compute_fingerprint() const;
  // Adds the further data files in the directory that `accesses` has read without writing them.
  void add_traced_inputs(const FileAccesses& accesses, pb::ModelFingerprint& fingerprint) const;
  Result<void> check_fingerprint(const pb::ModelFingerprint& expected) const;
  // Compares only contents, and omits caches, which a constructor might refresh.
  Result<void> compare_source_files(const pb::ModelFingerprint& expected) const;
  // Whether a cache that the constructor of `expected` has read is here with other sources.
  bool has_other_caches(const pb::ModelFingerprint& expected) const;
  // As check_fingerprint, but accepts inputs with the contents of the expected ones under any path.
  // A constructor that has failed differs only if it has read all expected inputs and a further
  // one.
  Result<void> compare_inputs(const pb::ModelFingerprint& expected, bool is_created) const;
  // Of the paths in the model directory. Returns 0 if they cannot all be listed.
  uint64_t compute_listing_hash() const;
  // A link has no target, or NAME.d/ or a directory in it is empty, as before a mount.
  bool has_missing_files() const { return has_missing_files_; }

  // Fails if a file was written since it was collected or last passed check_contents.
  Result<void> check_unwritten();
  // Fails if a file has other bytes than when it was collected. Reads only files that were written.
  Result<void> check_contents();
  // Once the library of collect_for_library is mapped, only a write to that inode affects it.
  void follow_library_inode(const std::filesystem::path& path);

 private:
  enum class Role { kIdentity, kPossibleProgram, kData, kInstalledLibrary };
  struct File {
    Role role;
    std::filesystem::path watched_path;  // Empty if the model itself may write the file.
    std::string write_stamp;
    Digest digest;
    bool is_elf;
    bool is_sparsely_hashed = false;
    // Of a data file.
    bool is_read = true;
    bool is_written = false;
    bool has_lost_content = false;  // As in FileAccess.
    bool is_optional = false;       // An equal constructor need not read it.
    bool is_linked = false;         // Its path has a symbolic link that is newer than this process.
    bool is_writable = false;       // It was opened for update.
    std::filesystem::path target_path{};  // Of such a link, if it is in the model directory.
    FileOrigin origin{};
    // Of an installed library.
    std::string library_name{};
    std::vector<std::filesystem::path> package_paths{};
  };

  ModelFiles(const std::string& name, const std::filesystem::path& directory)
      : name_(name), directory_(directory), data_directory_(directory / (name + ".d")) {}
  Result<void> add_file(const std::filesystem::path& path, Role role);
  Result<void> add_named_programs(const std::filesystem::path& path, std::string_view content,
                                  Role role);
  Result<void> add_remaining_files(const std::string& name);
  Result<std::set<std::filesystem::path>> list_data_directory();
  Result<void> check_data_directory();
  Result<void> add_data_file(const std::filesystem::path& path, FileAccess access,
                             bool has_created_files);
  Result<void> add_installed_library(const std::filesystem::path& path);
  void add_package(const std::string& name, const std::vector<std::filesystem::path>& paths);
  // Returns a path that follows the inode, since a replacement does not affect a mapped library.
  std::filesystem::path pin_library(const std::filesystem::path& path);
  uint64_t compute_source_hash() const;
  static Error describe_change(const std::filesystem::path& path, const File& file);
  bool is_rebuilt_cache(const File& file) const;
  bool matches_entry(const std::filesystem::path& path, const File& file,
                     const pb::ModelFingerprint::File& entry) const;
  Result<void> compare_contents(const pb::ModelFingerprint& expected) const;
  // Searches the directory for the files of `entries`, whose keys are path hashes.
  std::optional<std::filesystem::path> find_edited_file(
      std::map<uint64_t, pb::ModelFingerprint::File> entries) const;
  Digest compute_path_digest(const std::filesystem::path& path) const;
  uint64_t compute_path_hash(const std::filesystem::path& path, const File& file) const;
  Digest get_portable_digest(const File& file) const;

  std::string name_;
  std::filesystem::path directory_;
  std::filesystem::path data_directory_;
  std::map<std::filesystem::path, File> files_;
  std::set<std::filesystem::path> possible_program_paths_;  // Not yet added.
  std::set<std::filesystem::path> bytecode_paths_;
  // Of the directories and dangling links under NAME.d/.
  std::map<std::filesystem::path, std::string> listing_stamps_;
  std::set<std::filesystem::path> snapshot_paths_;
  // The data files outside the directory that the import or a constructor has read.
  std::set<std::filesystem::path> external_data_paths_;
  SourceDigests source_digests_;
  std::string build_id_;
  FileDescriptor library_;
  std::vector<FileDescriptor> pinned_libraries_;
  HashBudget hash_budget_;
  bool has_missing_files_ = false;
};

}  // namespace parareal
