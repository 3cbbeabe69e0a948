#include "bundle/tree_verifier.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/file.h"
#include "common/steady_time.h"
#include "common/utf8.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Kind = ManifestEntry::Kind;

bool is_in_scope(const ManifestEntry& entry, TreeScope scope,
                 const DeclaredDirectories& declared_directories) {
  if (scope == TreeScope::kUnpackedLayer) return true;
  if (entry.path.find("/__pycache__/") != std::string::npos) return false;
  return entry.kind != Kind::kDirectory ||
         (!entry.path.ends_with("/__pycache__") && declared_directories.contains("/" + entry.path));
}

Result<bool> has_equal_content(const ManifestEntry& entry, const fs::path& path) {
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  std::array<std::byte, 65536> buffer;
  for (size_t index = 0; index < entry.chunk_digests.size(); ++index) {
    DigestBuilder builder;
    for (size_t remaining_size = entry.get_chunk(index).size_bytes; remaining_size > 0;) {
      const std::span block(buffer.data(), std::min(buffer.size(), remaining_size));
      if (!read_exactly(file->get(), block)) return make_errno_error("read", path);
      builder.append(block);
      remaining_size -= block.size();
    }
    if (builder.finish() != entry.chunk_digests[index]) return false;
  }
  return true;
}

Result<bool> matches_entry(const ManifestEntry& entry, const fs::path& path, TreeScope scope) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return false;
  if (entry.kind == Kind::kDirectory) return S_ISDIR(status.st_mode);
  std::error_code error;
  if (entry.kind == Kind::kLink) {
    return scope == TreeScope::kUnpackedLayer
               ? fs::read_symlink(path, error) == entry.link_target
               : fs::equivalent(path, path.parent_path() / entry.link_target, error);
  }
  if (!S_ISREG(status.st_mode) || status.st_size != entry.size_bytes ||
      ((status.st_mode & S_IXUSR) != 0) != (entry.kind == Kind::kExecutable)) {
    return false;
  }
  return has_equal_content(entry, path);
}

Result<void> refuse_unlisted_children(const Manifest& manifest, const fs::path& root,
                                      const fs::path& directory, TreeScope scope,
                                      const DeclaredDirectories& declared_directories) {
  const auto is_omitted = [&](const fs::directory_entry& child) {
    std::error_code ignored_error;
    return is_excluded_path(child, declared_directories.excluded_patterns) ||
           (child.is_symlink(ignored_error) && !child.is_regular_file(ignored_error) &&
            !child.is_directory(ignored_error));
  };
  std::error_code error;
  for (fs::directory_iterator child(directory, error), end; child != end; child.increment(error)) {
    if (find_entry(manifest, child->path().lexically_relative(root).native()) == nullptr &&
        (scope == TreeScope::kUnpackedLayer || !is_omitted(*child))) {
      return make_error(ErrorCode::kDataLoss, "{} is not in the model's bundle",
                        escape_invalid_utf8(child->path().native()));
    }
  }
  if (!error) return {};
  errno = error.value();
  return make_errno_error("list", directory);
}

// A missing file gives zeros.
void append_status(int directory_descriptor, const char* name, std::vector<int64_t>& fields) {
  struct stat status{};
  struct stat target_status{};
  if (fstatat(directory_descriptor, name, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
      S_ISLNK(status.st_mode))
    fstatat(directory_descriptor, name, &target_status, 0);
  fields.insert(fields.end(),
                {static_cast<int64_t>(target_status.st_ino), static_cast<int64_t>(status.st_ino),
                 status.st_size, status.st_mtim.tv_sec, status.st_ctim.tv_sec,
                 status.st_ctim.tv_nsec, status.st_mode});
}

}  // namespace

Result<void> verify_tree(const Manifest& manifest, const fs::path& root, TreeScope scope,
                         const DeclaredDirectories& declared_directories) {
  for (const ManifestEntry& entry : manifest.entries) {
    if (!is_in_scope(entry, scope, declared_directories)) continue;
    const fs::path path = root / entry.path;
    const Result<bool> is_equal = matches_entry(entry, path, scope);
    RETURN_IF_ERROR(is_equal);
    if (!*is_equal) {
      return make_error(ErrorCode::kDataLoss, "{} is missing or differs from the model's bundle",
                        escape_invalid_utf8(path.native()));
    }
    if (entry.kind == Kind::kDirectory)
      RETURN_IF_ERROR(refuse_unlisted_children(manifest, root, path, scope, declared_directories));
  }
  if (scope == TreeScope::kInstalledFiles) return {};
  return refuse_unlisted_children(manifest, root, root, scope, declared_directories);
}

Digest compute_tree_signature(const Manifest& manifest, const fs::path& root, TreeScope scope,
                              const DeclaredDirectories& declared_directories) {
  std::vector<int64_t> fields;
  if (scope == TreeScope::kUnpackedLayer) append_status(AT_FDCWD, root.c_str(), fields);
  // This runs for each task. Resolving a whole path costs more than reading the file's status.
  std::optional<std::string_view> parent_path;
  Result<FileDescriptor> parent = FileDescriptor();
  for (const ManifestEntry& entry : manifest.entries) {
    if (!is_in_scope(entry, scope, declared_directories)) continue;
    const size_t name_offset = entry.path.rfind('/') + 1;
    if (const std::string_view path(entry.path.data(), name_offset); path != parent_path) {
      parent_path = path;
      parent = open_file(root / path, O_PATH | O_DIRECTORY);
    }
    append_status(parent ? parent->get() : -1, entry.path.c_str() + name_offset, fields);
  }
  DigestBuilder builder;
  builder.append(std::as_bytes(std::span(fields)));
  return builder.finish();
}

double compute_next_hash_time_s(const Manifest& manifest, double duration_s) {
  constexpr double kPeriodsPerDuration = 50;
  constexpr double kDurationSPerByte = 1e-9;
  constexpr double kDurationSPerEntry = 1e-5;
  const double estimated_duration_s =
      kDurationSPerByte * static_cast<double>(compute_content_size_bytes(manifest)) +
      kDurationSPerEntry * static_cast<double>(manifest.entries.size());
  // One stall of the host must not postpone the next call for long.
  return get_steady_time_s() + kPeriodsPerDuration * std::clamp(duration_s, estimated_duration_s,
                                                                10 * estimated_duration_s);
}

Result<void> TreeVerifier::verify() {
  const std::lock_guard lock(mutex_);
  const Digest signature = compute_tree_signature(manifest_, root_, scope_, declared_directories_);
  if (const double start_time_s = get_steady_time_s();
      start_time_s >= next_hash_time_s_ ||
      (signature != verified_signature_ && signature != known_signature_)) {
    RETURN_IF_ERROR(verify_tree(manifest_, root_, scope_, declared_directories_));
    next_hash_time_s_ = compute_next_hash_time_s(manifest_, get_steady_time_s() - start_time_s);
  }
  if (!verified_signature_.empty() && signature != verified_signature_) {
    return make_error(ErrorCode::kDataLoss,
                      "a file of the model's bundle under {} was rewritten while it was in use",
                      root_.string());
  }
  verified_signature_ = signature;
  return {};
}

}  // namespace parareal
