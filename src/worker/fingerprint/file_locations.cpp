#include "worker/fingerprint/file_locations.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr std::array kPlatformDirectories = {"/etc", "/lib",     "/lib64",     "/proc",     "/run",
                                             "/sys", "/usr/lib", "/usr/lib64", "/usr/share"};

bool is_within(const fs::path& path, const fs::path& directory) {
  return path.native().starts_with((directory / "").native());
}

bool has_part(const fs::path& path, const fs::path& part) {
  return std::find(path.begin(), path.end(), part) != path.end();
}

bool is_in_python_installation(const fs::path& path) {
  return ("/" / path.parent_path()).native().find("/python3") != std::string::npos;
}

fs::path resolve_path(const fs::path& path) {
  std::error_code error;
  const fs::path real_path = fs::weakly_canonical(path, error);
  return error ? path : real_path;
}

std::optional<fs::path> find_relative_path(const fs::path& path, const fs::path& directory,
                                           const fs::path& real_directory) {
  const fs::path real_path = resolve_path(path);
  if (const char* variable = std::getenv("TMPDIR")) {
    const fs::path temporary_directory = resolve_path(variable);
    if (is_within(temporary_directory, real_directory) && is_within(real_path, temporary_directory))
      return std::nullopt;
  }
  for (const fs::path& candidate : {path, real_path}) {
    for (const fs::path& base : {directory, real_directory}) {
      if (has_part(candidate, "..") || !is_within(candidate, base)) continue;
      fs::path relative_path = candidate.lexically_relative(base);
      if (!is_in_python_installation(relative_path) && !has_part(relative_path, ".git"))
        return relative_path;
    }
  }
  return std::nullopt;
}

}  // namespace

LocatedFiles locate_files(const FileAccesses& accesses, const fs::path& model_directory) {
  const fs::path real_directory = resolve_path(model_directory);
  LocatedFiles files;
  for (const auto& [path, access] : accesses) {
    const auto relative_path = find_relative_path(path, model_directory, real_directory);
    if (!relative_path) {
      files.external_accesses[path] = access;
      continue;
    }
    FileAccess& merged =
        files.local_accesses.try_emplace(model_directory / *relative_path, access).first->second;
    for (const auto flag :
         {&FileAccess::is_read, &FileAccess::is_loaded, &FileAccess::is_writable,
          &FileAccess::is_written, &FileAccess::is_created, &FileAccess::has_lost_content,
          &FileAccess::is_opened_by_interpreter, &FileAccess::is_opened_by_running_child}) {
      merged.*flag |= access.*flag;
    }
  }
  return files;
}

bool is_platform_file(const fs::path& path) {
  return has_part(path, ".cache") ||
         std::ranges::any_of(kPlatformDirectories,
                             [&](const char* directory) { return is_within(path, directory); });
}

bool is_python_file(const fs::path& path) {
  return path.extension() == ".py" || path.stem().extension().native().starts_with(".cpython-") ||
         is_in_python_installation(path);
}

}  // namespace parareal
