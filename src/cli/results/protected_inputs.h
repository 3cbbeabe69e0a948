// The local files from which a command has read its jobs' inputs. No destination replaces them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "common/result.h"

namespace parareal::cli {

struct LoadedJob;

// Copies share their data.
class ProtectedInputs {
 public:
  ProtectedInputs() = default;
  explicit ProtectedInputs(std::span<const LoadedJob> jobs);

  // Fails with kConflict if `path` is an input, or a directory that contains one.
  Result<void> check_replaceable(const std::filesystem::path& path) const;

 private:
  // LoadedJob.source, by the device and inode of each input and of its ancestors.
  using Sources = std::map<std::pair<dev_t, ino_t>, std::string>;

  std::shared_ptr<Sources> sources_;
};

}  // namespace parareal::cli
