#include "cli/results/zarr_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cstdio>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/support/file_digest.h"
#include "cli/support/interrupt.h"
#include "cli/support/temporary_paths.h"
#include "common/file.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMetadataSizeBytes = size_t{256} << 20;
// In .zmetadata, beside the documents.
constexpr const char* kChunksDigestKey = "parareal_chunks_sha256";

using ChunkDigests = std::map<std::string, Digest>;  // By key.

// Returns null unless `text` has the encoding of ZarrFile: sorted keys, and no white space.
nlohmann::json parse_own_metadata(const std::string& text) {
  nlohmann::json document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return document.is_object() && format_zarr_metadata(document) == text ? document : nullptr;
}

bool is_chunk_file(const fs::path& path) {
  return path.filename().native().find_first_not_of("0123456789.") == std::string::npos;
}

// Whether the directory has a Zarr result of parareal, and no entry that is not part of it. A copy
// that a Zarr library has written keeps the attributes, but not their encoding.
bool has_only_result(const fs::path& directory) {
  const auto read_document = [](const fs::path& path) {
    const Result<std::string> text = read_file(path, kMaxMetadataSizeBytes);
    return text ? parse_own_metadata(*text) : nlohmann::json();
  };
  const nlohmann::json consolidated = read_document(directory / ".zmetadata");
  if (!consolidated.contains("/metadata/.zattrs/parareal_format_version"_json_pointer))
    return false;
  const nlohmann::json& documents = consolidated.at("metadata");
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    const fs::path key = entry.path().lexically_relative(directory);
    if (key == ".zmetadata") continue;
    const bool is_own = documents.contains(key.native())
                            ? read_document(entry.path()) == documents.at(key.native())
                        : entry.is_directory() ? documents.contains((key / ".zarray").native())
                                               : is_chunk_file(key) && key.has_parent_path();
    if (!is_own) return false;
  }
  return true;
}

Result<void> check_replaceable(const fs::path& path) {
  std::error_code error;
  if (!fs::exists(path, error) || fs::is_regular_file(path, error) ||
      (fs::is_directory(path, error) && (fs::is_empty(path, error) || has_only_result(path)))) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the output path {} has files that --output did not write; expected a new "
                    "path, or an earlier result",
                    path.string());
}

Digest combine_chunk_digests(const ChunkDigests& digests) {
  DigestBuilder builder;
  for (const auto& [key, digest] : digests) {
    builder.append(std::as_bytes(std::span(key.c_str(), key.size() + 1)));
    builder.append(std::as_bytes(std::span(digest)));
  }
  return builder.finish();
}

std::vector<fs::path> list_chunks(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!fs::is_directory(directory)) return paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file() && is_chunk_file(entry)) paths.push_back(entry);
  }
  return paths;
}

bool has_later_chunk(const fs::path& directory, fs::file_time_type time) {
  return std::ranges::any_of(list_chunks(directory), [&](const fs::path& path) {
    return fs::last_write_time(path) > time;
  });
}

// `path` has passed check_replaceable.
Result<void> check_chunks_are_unchanged(const fs::path& path) {
  const Result<std::string> text = read_file(path / ".zmetadata", kMaxMetadataSizeBytes);
  if (!text) return {};
  const nlohmann::json metadata = parse_own_metadata(*text);
  if (metadata.contains(kChunksDigestKey)) {
    ChunkDigests digests;
    for (const fs::path& chunk_path : list_chunks(path)) {
      RETURN_IF_ERROR(check_interrupt());
      const Result<Digest> digest = compute_file_digest(chunk_path);
      RETURN_IF_ERROR(digest);
      digests[chunk_path.lexically_relative(path)] = *digest;
    }
    if (metadata.at(kChunksDigestKey) == format_hex(combine_chunk_digests(digests))) return {};
  } else if (!has_later_chunk(path, fs::last_write_time(path / ".zmetadata"))) {
    // A delivery and release 0.5.0 write no digest, but they write .zmetadata last.
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "a chunk of {} was modified after the result had been written; move or delete "
                    "the result, or choose another path",
                    path.string());
}

class ZarrDirectory final : public ZarrDestination {
 public:
  explicit ZarrDirectory(fs::path path)
      : path_(std::move(path)), temporary_path_(add_temporary_suffix(path_)) {}
  ~ZarrDirectory() override {
    std::error_code ignored_error;
    fs::remove_all(temporary_path_, ignored_error);
  }

  Result<void> create_temporary_directory() {
    register_temporary_path(temporary_path_);
    if (mkdir(temporary_path_.c_str(), 0777) != 0) return make_errno_error("create", path_);
    start_time_ = fs::last_write_time(temporary_path_);
    return {};
  }

  void set_path(const fs::path& path) { path_ = path; }

  Result<void> write_chunk(const ZarrObject& chunk) override {
    const fs::path path = temporary_path_ / chunk.key;
    // An interrupt removes `temporary_path_`, which must not be created again.
    if (path.parent_path() != temporary_path_ && mkdir(path.parent_path().c_str(), 0777) != 0 &&
        errno != EEXIST) {
      return make_errno_error("create", path.parent_path());
    }
    RETURN_IF_ERROR(write_new_file(path, std::as_bytes(std::span(chunk.content)), 0666));
    if (is_chunk_file(path)) {
      Digest digest = compute_digest(chunk.content);
      const std::lock_guard lock(mutex_);
      chunk_digests_[chunk.key] = std::move(digest);
    }
    return sync_path(path);
  }

  Result<void> write_metadata(const std::vector<ZarrObject>& objects) override {
    std::set<fs::path> directories;
    for (ZarrObject object : objects) {
      if (object.key == ".zmetadata") {
        nlohmann::json metadata = nlohmann::json::parse(object.content);
        metadata[kChunksDigestKey] = format_hex(combine_chunk_digests(chunk_digests_));
        object.content = format_zarr_metadata(metadata);
      }
      RETURN_IF_ERROR(write_chunk(object));
      directories.insert((temporary_path_ / object.key).parent_path());
    }
    for (const fs::path& directory : directories) RETURN_IF_ERROR(sync_path(directory));
    return {};
  }

  // RENAME_EXCHANGE would be atomic, but network file systems lack it.
  Result<void> commit() override {
    RETURN_IF_ERROR(check_replaceable(path_));
    if (has_later_chunk(path_, start_time_)) RETURN_IF_ERROR(check_chunks_are_unchanged(path_));
    const fs::path replaced_path = add_temporary_suffix(path_);
    if (std::rename(path_.c_str(), replaced_path.c_str()) != 0 && errno != ENOENT)
      return make_errno_error("rename", path_);
    std::error_code ignored_error;
    if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
      const Error error = make_errno_error("rename to", path_);
      fs::rename(replaced_path, path_, ignored_error);
      return error;
    }
    RETURN_IF_ERROR(sync_path(path_.parent_path()));
    register_temporary_path(replaced_path);  // Until now, it was the only durable result.
    fs::remove_all(replaced_path, ignored_error);
    return {};
  }

 private:
  fs::path path_;
  const fs::path temporary_path_;
  fs::file_time_type start_time_;  // By the file system's clock.
  std::mutex mutex_;
  ChunkDigests chunk_digests_;
};

}  // namespace

bool is_zarr_path(const fs::path& path) {
  return boost::iequals(path.extension().string(), kZarrExtension);
}

Result<RenamableFile> create_zarr_directory(const fs::path& path) {
  RETURN_IF_ERROR(check_replaceable(path));
  // rename would replace a symbolic link.
  auto directory = std::make_shared<ZarrDirectory>(fs::weakly_canonical(fs::absolute(path)));
  RETURN_IF_ERROR(directory->create_temporary_directory());
  RETURN_IF_ERROR(check_chunks_are_unchanged(path));
  return RenamableFile{create_zarr_file(directory),
                       std::bind_front(&ZarrDirectory::set_path, directory.get())};
}

}  // namespace parareal::cli
