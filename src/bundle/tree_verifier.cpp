#include "bundle/tree_verifier.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

#include "common/file.h"
#include "common/steady_time.h"
#include "common/utf8.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Kind = ManifestEntry::Kind;
using ReadBuffer = std::array<std::byte, 65536>;

bool is_in_scope(const ManifestEntry& entry, TreeScope scope,
                 const DeclaredDirectories& declared_directories) {
  if (scope == TreeScope::kUnpackedLayer) return true;
  if (entry.path.find("/__pycache__/") != std::string::npos) return false;
  return entry.kind != Kind::kDirectory ||
         (!entry.path.ends_with("/__pycache__") && declared_directories.contains("/" + entry.path));
}

Result<bool> has_equal_content(const ManifestEntry& entry, const fs::path& path,
                               ChecksumBuilder& checksum) {
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  ReadBuffer buffer;
  for (size_t index = 0; index < entry.chunk_digests.size(); ++index) {
    DigestBuilder builder;
    for (size_t remaining_size = entry.get_chunk(index).size_bytes; remaining_size > 0;) {
      const std::span block(buffer.data(), std::min(buffer.size(), remaining_size));
      if (!read_exactly(file->get(), block)) return make_errno_error("read", path);
      builder.append(block);
      checksum.append(block);
      remaining_size -= block.size();
    }
    if (builder.finish() != entry.chunk_digests[index]) return false;
  }
  return true;
}

Result<bool> matches_entry(const ManifestEntry& entry, const fs::path& path, TreeScope scope,
                           ChecksumBuilder& checksum) {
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
  return has_equal_content(entry, path, checksum);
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

// Calls `visit_entry` with the descriptor of each entry's directory, or -1, and the entry's name in
// it. This runs for each task, and resolving a whole path costs more than reading a file's status.
void visit_entries(const Manifest& manifest, const fs::path& root, TreeScope scope,
                   const DeclaredDirectories& declared_directories,
                   const std::function<void(const ManifestEntry&, int, const char*)>& visit_entry) {
  std::optional<std::string_view> parent_path;
  Result<FileDescriptor> parent = FileDescriptor();
  for (const ManifestEntry& entry : manifest.entries) {
    if (!is_in_scope(entry, scope, declared_directories)) continue;
    const size_t name_offset = entry.path.rfind('/') + 1;
    if (const std::string_view path(entry.path.data(), name_offset); path != parent_path) {
      parent_path = path;
      parent = open_file(root / path, O_PATH | O_DIRECTORY);
    }
    visit_entry(entry, parent ? parent->get() : -1, entry.path.c_str() + name_offset);
  }
}

// Returns the checksum that verify_tree would, or kUnknownChecksum if a file cannot be read.
Checksum compute_tree_checksum(const Manifest& manifest, const fs::path& root, TreeScope scope) {
  ChecksumBuilder checksum;
  ReadBuffer buffer;
  bool is_readable = true;
  const auto append_file = [&](const ManifestEntry& entry, int directory, const char* name) {
    if (!is_readable || entry.size_bytes == 0) return;
    const FileDescriptor file(openat(directory, name, O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    for (size_t remaining_size = entry.size_bytes; is_readable && remaining_size > 0;) {
      const std::span block(buffer.data(), std::min(buffer.size(), remaining_size));
      is_readable = read_exactly(file.get(), block);
      if (is_readable) checksum.append(block);
      remaining_size -= block.size();
    }
  };
  visit_entries(manifest, root, scope, /*declared_directories=*/{}, append_file);
  return is_readable ? checksum.finish() : kUnknownChecksum;
}

}  // namespace

Result<Checksum> verify_tree(const Manifest& manifest, const fs::path& root, TreeScope scope,
                             const DeclaredDirectories& declared_directories) {
  ChecksumBuilder checksum;
  for (const ManifestEntry& entry : manifest.entries) {
    if (!is_in_scope(entry, scope, declared_directories)) continue;
    const fs::path path = root / entry.path;
    const Result<bool> is_equal = matches_entry(entry, path, scope, checksum);
    RETURN_IF_ERROR(is_equal);
    if (!*is_equal) {
      return make_error(ErrorCode::kDataLoss, "{} is missing or differs from the model's bundle",
                        escape_invalid_utf8(path.native()));
    }
    if (entry.kind == Kind::kDirectory)
      RETURN_IF_ERROR(refuse_unlisted_children(manifest, root, path, scope, declared_directories));
  }
  if (scope == TreeScope::kUnpackedLayer)
    RETURN_IF_ERROR(refuse_unlisted_children(manifest, root, root, scope, declared_directories));
  return checksum.finish();
}

Digest compute_tree_signature(const Manifest& manifest, const fs::path& root, TreeScope scope,
                              const DeclaredDirectories& declared_directories) {
  std::vector<int64_t> fields;
  if (scope == TreeScope::kUnpackedLayer) append_status(AT_FDCWD, root.c_str(), fields);
  visit_entries(manifest, root, scope, declared_directories,
                [&](const ManifestEntry&, int directory, const char* name) {
                  append_status(directory, name, fields);
                });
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

Result<void> TreeVerifier::verify(TreeCheck check) {
  const double call_time_s = get_steady_time_s();
  const std::lock_guard lock(mutex_);
  if (verified_pass_start_time_s_ > call_time_s) return {};
  const double start_time_s = get_steady_time_s();
  const Digest signature = compute_tree_signature(manifest_, root_, scope_, declared_directories_);
  // The checksum is several times faster than the digests, which then name the damaged file.
  if (signature != evidence_.signature ||
      (check == TreeCheck::kContent &&
       (evidence_.checksum == kUnknownChecksum ||
        compute_tree_checksum(manifest_, root_, scope_) != evidence_.checksum))) {
    const Result<Checksum> checksum = verify_tree(manifest_, root_, scope_, declared_directories_);
    RETURN_IF_ERROR(checksum);
    evidence_ = {signature, *checksum};
  }
  if (!verified_signature_.empty() && signature != verified_signature_) {
    return make_error(ErrorCode::kDataLoss,
                      "a file of the model's bundle under {} was rewritten while it was in use",
                      root_.string());
  }
  verified_signature_ = signature;
  if (check == TreeCheck::kContent) verified_pass_start_time_s_ = start_time_s;
  return {};
}

}  // namespace parareal
