// The data directory of a node that `parareald --join` starts. It lasts as long as the process.
#pragma once

#include <filesystem>
#include <string>

#include "common/file.h"

namespace parareal {

class CacheDirectory {
 public:
  CacheDirectory() = default;
  CacheDirectory(const CacheDirectory&) = delete;
  ~CacheDirectory();

  // First removes the directories that this user's killed nodes have left in `parent`.
  Result<void> create(const std::filesystem::path& parent, const std::string& node_name);
  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_data_directory() const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace parareal
