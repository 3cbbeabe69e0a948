#include "bundle/packing/file_cache.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/atomic_file.h"
#include "common/file.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileCount = 16384;

}  // namespace

FileCache::FileCache(fs::path directory, int64_t max_size_bytes)
    : directory_(std::move(directory)), max_size_bytes_(max_size_bytes) {
  std::error_code ignored_error;
  fs::create_directories(directory_.parent_path(), ignored_error);
  // The files contain the user's code and data.
  mkdir(directory_.c_str(), 0700);
}

Result<std::string> FileCache::get_or_compute(
    const Digest& key, const std::function<Result<std::string>()>& compute_value) {
  const fs::path path = directory_ / format_hex(key);
  if (Result<std::string> value = read_file(path, max_size_bytes_);
      value && value->size() >= kDigestSizeBytes) {
    const Digest expected_digest = value->substr(value->size() - kDigestSizeBytes);
    value->resize(value->size() - kDigestSizeBytes);
    if (compute_digest(*value) == expected_digest) {
      utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
      return value;
    }
  }
  Result<std::string> value = compute_value();
  if (value && replace_file(path, *value + compute_digest(*value), Durability::kUntilReboot))
    has_grown_ = true;
  return value;
}

void FileCache::evict_files() {
  if (!has_grown_.exchange(false)) return;
  std::vector<std::tuple<fs::file_time_type, int64_t, fs::path>> files;
  std::error_code error;
  for (fs::directory_iterator file(directory_, error), end; file != end; file.increment(error)) {
    if (const uintmax_t size_bytes = file->file_size(error); !error)
      files.emplace_back(file->last_write_time(error), size_bytes, file->path());
  }
  std::ranges::sort(files, std::greater());
  int64_t total_size_bytes = 0;
  for (size_t file_count = 0; const auto& [last_use_time, size_bytes, path] : files) {
    total_size_bytes += size_bytes;
    if (++file_count > kMaxFileCount || total_size_bytes > max_size_bytes_) fs::remove(path, error);
  }
}

}  // namespace parareal
