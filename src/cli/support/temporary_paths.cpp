#include "cli/support/temporary_paths.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <string_view>

namespace parareal::cli {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

struct PathList {
  std::atomic<size_t> size_bytes;
  std::array<char, size_t{4} << 20> characters;  // Each path ends with a null character.
};

PathList* path_list = nullptr;
pid_t owner_process_id = 0;

// Also removes its content. Async-signal-safe.
void remove_directory(int parent, const char* name) {
  const int directory = openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (directory < 0) return;
  alignas(dirent64) std::array<char, 4096> entries{};
  ssize_t size_bytes = 0;
  while ((size_bytes = getdents64(directory, entries.data(), entries.size())) > 0) {
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      const std::string_view entry_name = entry->d_name;
      if (entry_name != "." && entry_name != ".." && unlinkat(directory, entry->d_name, 0) != 0)
        remove_directory(directory, entry->d_name);
      offset += entry->d_reclen;
    }
  }
  close(directory);
  unlinkat(parent, name, AT_REMOVEDIR);
}

void remove_path(std::string_view path) {
  std::array<char, PATH_MAX + kTemporarySuffix.size()> new_path{};
  // A model may have overwritten part of the list.
  if (!path.ends_with(kTemporarySuffix) || path.size() >= PATH_MAX) return;
  std::ranges::copy(path, new_path.begin());
  if (unlink(new_path.data()) == 0) return;
  const auto old_path = new_path;
  // After this rename, a writer that still runs cannot commit a directory that lacks files.
  std::ranges::copy(kTemporarySuffix, new_path.begin() + path.size());
  if (std::rename(old_path.data(), new_path.data()) != 0) return;
  remove_directory(AT_FDCWD, new_path.data());
}

}  // namespace

void create_temporary_path_list() {
  void* address =
      mmap(nullptr, sizeof(PathList), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  path_list = static_cast<PathList*>(address);
  owner_process_id = getpid();
}

void register_temporary_path(const std::filesystem::path& path) {
  if (path_list == nullptr) return;
  const size_t size_bytes = path.native().size() + 1;
  const size_t offset = path_list->size_bytes.fetch_add(size_bytes);
  if (offset + size_bytes <= path_list->characters.size())
    std::memcpy(&path_list->characters[offset], path.c_str(), size_bytes);
}

void remove_temporary_paths() {
  if (getpid() != owner_process_id) return;
  std::string_view paths(path_list->characters.data(),
                         std::min(path_list->size_bytes.load(), path_list->characters.size()));
  for (size_t end = paths.find('\0'); end != std::string_view::npos; end = paths.find('\0')) {
    remove_path(paths.substr(0, end));
    paths.remove_prefix(end + 1);
  }
}

CleanupProcess::CleanupProcess() {
  std::array<int, 2> descriptors{};
  if (path_list == nullptr || pipe2(descriptors.data(), O_CLOEXEC) != 0) return;
  const FileDescriptor pipe_reader(descriptors[0]);
  pipe_writer_ = FileDescriptor(descriptors[1]);
  process_id_ = fork();
  if (process_id_ != 0) return;
  setsid();  // A signal to the command's process group must not reach it.
  if (dup2(pipe_reader.get(), STDIN_FILENO) < 0) _exit(1);
  closefrom(STDIN_FILENO + 1);
  char byte = 0;
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) != 0) _exit(1);
  owner_process_id = getpid();
  remove_temporary_paths();
  _exit(0);
}

CleanupProcess::~CleanupProcess() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

}  // namespace parareal::cli
