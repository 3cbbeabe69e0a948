// The entries of a layer that is being collected, and the origins of their bytes.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "manifest/manifest.h"

namespace parareal {

struct LayerFile {
  ManifestEntry::Kind kind = ManifestEntry::Kind::kDirectory;
  int64_t size_bytes = 0;
  std::filesystem::path source_path{};  // Of a regular file on this machine.
  timespec modification_time{};         // Of `source_path`, when it was added.
  std::string content{};                // A link's target, or the bytes of a generated file.

  // Fails if the source was modified since it was added.
  Result<std::string> read_range(int64_t offset, int64_t range_size_bytes) const;
  Error make_modification_error() const;
};

// Paths are relative to the layer's root. Each method adds the missing parents, keeps an existing
// entry, and fails once the layer exceeds kBundleLimits.
class LayerTree {
 public:
  Result<void> add_directory(const std::filesystem::path& path);
  Result<void> add_link(const std::filesystem::path& path, std::string target);
  // `status` is that of `source_path`. Refuses sockets, pipes and devices.
  Result<void> add_file(const std::filesystem::path& path, const std::filesystem::path& source_path,
                        const struct stat& status);
  Result<void> add_generated_file(const std::filesystem::path& path, std::string content);

  int64_t get_size_bytes() const { return size_bytes_; }
  const std::map<std::string, LayerFile>& get_files() const { return files_; }

 private:
  Result<void> add_entry(const std::filesystem::path& path, LayerFile file);

  std::map<std::string, LayerFile> files_;
  int64_t size_bytes_ = 0;
};

// stat(2), which follows links.
Result<struct stat> get_file_status(const std::filesystem::path& path);
// Returns the names in a directory, in ascending order.
Result<std::vector<std::string>> list_child_names(const std::filesystem::path& directory);
// The count of threads that hash, compress or wait for tools.
int get_packing_thread_count();

}  // namespace parareal
