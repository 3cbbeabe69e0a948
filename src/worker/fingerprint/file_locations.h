// Classifies the files that a model uses by their paths.
#pragma once

#include <filesystem>

#include "worker/fingerprint/open_log.h"

namespace parareal {

struct LocatedFiles {
  FileAccesses local_accesses;  // Each path begins with the model directory, as it was given.
  FileAccesses external_accesses;
};

// A Python installation, a Git repository's database or TMPDIR within the directory is external.
LocatedFiles locate_files(const FileAccesses& accesses,
                          const std::filesystem::path& model_directory);

// Whether the file belongs to the operating system or to a user's cache directory.
bool is_platform_file(const std::filesystem::path& path);
// Whether it is a Python source or extension module, or lies in a Python installation.
bool is_python_file(const std::filesystem::path& path);

}  // namespace parareal
