#include "host/scratch_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "common/file.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedMemoryRoot = "/dev/shm";

fs::path& get_scratch_prefix() {
  static fs::path prefix = get_temporary_root() / "parareal";
  return prefix;
}

void visit_entries(const fs::path& directory, const auto& visit) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    visit(entry->path());
  }
}

// A model that copies a directory of its bundle also copies the read-only mode.
void make_directories_writable(const fs::path& path) {
  std::error_code ignored_error;
  if (!fs::is_directory(fs::symlink_status(path, ignored_error))) return;
  fs::permissions(path, fs::perms::owner_all, fs::perm_options::add | fs::perm_options::nofollow,
                  ignored_error);
  visit_entries(path, make_directories_writable);
}

}  // namespace

void remove_own_directory(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || status.st_uid != geteuid()) return;
  make_directories_writable(path);
  std::error_code ignored_error;
  fs::remove_all(path, ignored_error);
}

fs::path get_temporary_root() {
  const char* directory = std::getenv("TMPDIR");
  return fs::absolute(directory != nullptr && *directory != '\0' ? directory : "/tmp");
}

void set_scratch_prefix(fs::path prefix) { get_scratch_prefix() = std::move(prefix); }

Result<fs::path> create_scratch_directory() {
  std::string path = get_scratch_prefix().string() + ".XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return make_errno_error("create the model's TMPDIR", path);
  // MPI gives its files unique names, so its default directory is safe to share.
  mkdir(get_shared_memory_path(path).c_str(), S_IRWXU);
  return fs::path(path);
}

fs::path get_shared_memory_path(const fs::path& scratch_directory) {
  return kSharedMemoryRoot / scratch_directory.filename();
}

void remove_scratch_directory(const fs::path& directory) {
  remove_own_directory(get_shared_memory_path(directory));
  remove_own_directory(directory);
}

void remove_scratch_directories(const fs::path& prefix) {
  remove_scratch_directories(std::vector{prefix});
}

void remove_scratch_directories(const std::vector<fs::path>& prefixes) {
  if (prefixes.empty()) return;
  std::vector<std::string> name_prefixes;
  name_prefixes.reserve(prefixes.size());
  for (const fs::path& prefix : prefixes) name_prefixes.push_back(prefix.filename());
  for (const fs::path& parent : {prefixes.front().parent_path(), fs::path(kSharedMemoryRoot)}) {
    visit_entries(parent, [&](const fs::path& path) {
      const std::string name = path.filename();
      if (std::ranges::any_of(name_prefixes,
                              [&](const std::string& prefix) { return name.starts_with(prefix); }))
        remove_own_directory(path);
    });
  }
}

}  // namespace parareal
