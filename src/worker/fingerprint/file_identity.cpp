#include "worker/fingerprint/file_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>
#include <sstream>
#include <vector>

#include "common/file.h"
#include "worker/fingerprint/open_tracer.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kDataBlockSizeBytes = int64_t{64} << 10;
// The files after this total get the smaller limit.
constexpr int64_t kMaxTotalHashedSizeBytes = int64_t{2} << 30;
constexpr int64_t kMaxSparselyHashedSizeBytes = int64_t{512} << 10;
constexpr size_t kMaxOriginSizeBytes = 256;

std::string format_origin_prefix(const fs::path& path, const std::string& model_name) {
  return fmt::format("{} {} ", model_name, read_write_stamp(path));
}

}  // namespace

std::string read_write_stamp(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {} {}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

Result<Digest> compute_data_digest(const fs::path& path, bool is_sparsely_hashed) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  const int64_t size_bytes = lseek(file->get(), 0, SEEK_END);
  const int64_t max_size_bytes =
      is_sparsely_hashed ? kMaxSparselyHashedSizeBytes : kMaxHashedDataSizeBytes;
  const int64_t stride_bytes = kDataBlockSizeBytes * (1 + (size_bytes - 1) / max_size_bytes);
  DigestBuilder builder;
  std::vector<std::byte> block;
  for (int64_t offset = 0; offset < size_bytes; offset += stride_bytes) {
    block.resize(std::min(kDataBlockSizeBytes, size_bytes - offset));
    if (lseek(file->get(), offset, SEEK_SET) < 0 || !read_exactly(file->get(), block))
      return make_errno_error("read", path);
    builder.append(block);
  }
  return compute_digest(fmt::format("{}{}", builder.finish(), size_bytes));
}

Digest compute_package_digest(std::span<const fs::path> paths) {
  std::map<fs::path, fs::path> module_paths;  // By relative path.
  int entry_count = 0;
  for (const fs::path& root : paths) {
    std::error_code error;
    if (fs::is_regular_file(root, error)) module_paths[root.filename()] = root;
    for (fs::recursive_directory_iterator
             entry(root, fs::directory_options::skip_permission_denied, error),
         end;
         !error && entry != end && ++entry_count <= kMaxSearchedEntryCount;
         entry.increment(error)) {
      const fs::path& path = entry->path();
      if (path.filename() == "tests" || path.filename() == "__pycache__")
        entry.disable_recursion_pending();
      if (path.extension() == ".py" || path.extension() == ".so")
        module_paths[path.lexically_relative(root)] = path;
    }
  }
  HashBudget budget;
  std::string text;
  for (const auto& [relative_path, path] : module_paths) {
    // Python cannot import an unreadable file either.
    if (const Result<Digest> digest = compute_data_digest(path, budget.add_file(path)))
      text += relative_path.native() + *digest;
  }
  return compute_digest(text);
}

uint64_t truncate_digest(const Digest& digest) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(digest.data()));
}

bool HashBudget::add_file(const fs::path& path) {
  std::error_code ignored_error;
  total_size_bytes_ += static_cast<int64_t>(
      std::min<uintmax_t>(fs::file_size(path, ignored_error), kMaxHashedDataSizeBytes));
  return total_size_bytes_ > kMaxTotalHashedSizeBytes;
}

void write_file_origin(const fs::path& path, const std::string& model_name, FileOrigin origin) {
  const std::string value = fmt::format("{}{:d} {}", format_origin_prefix(path, model_name),
                                        origin.is_solver_output, origin.source_hash);
  setxattr(path.c_str(), PARAREAL_ORIGIN_ATTRIBUTE, value.data(), value.size(), 0);
}

void remove_file_origin(const fs::path& path) {
  removexattr(path.c_str(), PARAREAL_ORIGIN_ATTRIBUTE);
}

FileOrigin read_file_origin(const fs::path& path, const std::string& model_name) {
  std::string value(kMaxOriginSizeBytes, '\0');
  value.resize(std::max<ssize_t>(
      0, getxattr(path.c_str(), PARAREAL_ORIGIN_ATTRIBUTE, value.data(), value.size())));
  FileOrigin origin{.is_solver_output = value == PARAREAL_RUNNING_SOLVER_ORIGIN};
  if (const std::string prefix = format_origin_prefix(path, model_name); value.starts_with(prefix))
    std::istringstream(value.substr(prefix.size())) >> origin.is_solver_output >>
        origin.source_hash;
  return origin;
}

}  // namespace parareal
