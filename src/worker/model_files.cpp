#include "worker/model_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <deque>

#include "worker/program_search.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileSizeBytes = size_t{2} << 30;
constexpr int64_t kDataBlockSizeBytes = int64_t{64} << 10;
// A constructor may read one record of an archive that would take minutes to hash.
constexpr int64_t kMaxHashedDataSizeBytes = int64_t{1} << 30;
// The files that are opened after this total get the smaller limit.
constexpr int64_t kMaxTotalHashedSizeBytes = int64_t{2} << 30;
constexpr int64_t kMaxSparselyHashedSizeBytes = int64_t{512} << 10;
// The model directory may have a link to a whole file system.
constexpr int kMaxSearchedEntryCount = 100'000;

// Differs after any write or replacement. Empty for a missing file. See also open_tracer.c.
std::string read_write_stamp(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {} {}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

Result<Digest> compute_file_digest(const fs::path& path) {
  const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(content);
  return compute_digest(*content);
}

// Covers the size and all blocks or, above the size limit, evenly spaced ones.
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

uint64_t truncate_digest(const Digest& digest) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(digest.data()));
}

Error make_change_error(const fs::path& path, std::string_view change = "replaced") {
  return make_error(ErrorCode::kConflict,
                    "{} was {} while its model was in use; restore it, or restart the nodes "
                    "and submit the job again",
                    path.string(), change);
}

}  // namespace

Result<ModelFiles> ModelFiles::collect_for_library(const std::string& name, const fs::path& path) {
  ModelFiles files(name, path.parent_path());
  RETURN_IF_ERROR(files.add_file(path, Role::kIdentity));
  Result<FileDescriptor> library = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(library);
  files.library_ = *std::move(library);
  const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(content);
  files.possible_program_paths_.merge(find_inlined_programs(*content, files.directory_));
  RETURN_IF_ERROR(files.add_remaining_files(name));
  return files;
}

Result<ModelFiles> ModelFiles::collect_for_sources(const std::string& name,
                                                   const fs::path& directory,
                                                   std::span<const std::string> source_paths,
                                                   const std::string& source_digest) {
  ModelFiles files(name, directory);
  files.source_digest_ = source_digest;
  for (const std::string& path : source_paths) {
    const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
    RETURN_IF_ERROR(content);
    RETURN_IF_ERROR(files.add_named_programs(path, *content, Role::kIdentity));
  }
  for (const std::string& path : source_paths) files.possible_program_paths_.erase(path);
  RETURN_IF_ERROR(files.add_remaining_files(name));
  return files;
}

Result<void> ModelFiles::add_file(const fs::path& path, Role role) {
  if (files_.contains(path)) return {};
  std::string write_stamp = read_write_stamp(path);
  if (std::error_code ignored_error; write_stamp.empty() && fs::is_symlink(path, ignored_error)) {
    has_missing_files_ = true;
    return {};
  }
  const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(content);
  files_[path] = {role, path, std::move(write_stamp), compute_digest(*content), is_elf_file(path)};
  return add_named_programs(path, *content, role);
}

Result<void> ModelFiles::add_named_programs(const fs::path& path, std::string_view content,
                                            Role role) {
  for (const fs::path& program_path : find_named_programs(content, directory_))
    RETURN_IF_ERROR(add_file(program_path, role));
  if (!path.native().starts_with((data_directory_ / "").native()))
    possible_program_paths_.merge(find_adjacent_programs(content, path));
  return {};
}

Result<void> ModelFiles::add_remaining_files(const std::string& name) {
  const Result<std::set<fs::path>> data_paths = list_data_directory();
  RETURN_IF_ERROR(data_paths);
  for (const fs::path& path : *data_paths) RETURN_IF_ERROR(add_file(path, Role::kIdentity));
  // These come last, so that they take no file from the model ID.
  while (!possible_program_paths_.empty()) {
    const auto entry = possible_program_paths_.extract(possible_program_paths_.begin());
    RETURN_IF_ERROR(add_file(entry.value(), Role::kPossibleProgram));
  }
  const Result<std::string> build_id =
      read_file(directory_ / (name + ".build-id"), kMaxFileSizeBytes);
  if (build_id) build_id_ = *build_id;
  if (build_id || build_id.error().code == ErrorCode::kNotFound) return {};
  return build_id.error();
}

Result<std::set<fs::path>> ModelFiles::list_data_directory() {
  std::set<fs::path> paths;
  listing_stamps_ = {{data_directory_, read_write_stamp(data_directory_)}};
  std::error_code error;
  has_missing_files_ |= fs::is_directory(data_directory_, error)
                            ? fs::is_empty(data_directory_, error)
                            : fs::is_symlink(data_directory_, error);
  for (fs::recursive_directory_iterator
           entry(data_directory_, fs::directory_options::follow_directory_symlink, error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (entry->is_regular_file(error)) {
      // Running a script rewrites these.
      const bool is_bytecode = entry->path().parent_path().filename() == "__pycache__";
      (is_bytecode ? bytecode_paths_ : paths).insert(*entry);
    } else {
      const std::string& write_stamp = listing_stamps_[*entry] = read_write_stamp(*entry);
      has_missing_files_ |= write_stamp.empty();
    }
  }
  // A compiler's dependency file has the same name.
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    return make_error(ErrorCode::kInvalidArgument, "cannot list {}: {}", data_directory_.string(),
                      error.message());
  }
  return paths;
}

Result<void> ModelFiles::add_opened_files(const OpenedFiles& opened_files) {
  has_written_files_ |= opened_files.has_written_files;
  for (const OpenedFiles::ReadFile& file : opened_files.read_files) {
    const fs::path path = directory_ / file.relative_path;
    const std::string write_stamp = read_write_stamp(path);
    if (write_stamp.empty()) continue;  // A temporary file, which a child process may have written.
    if (write_stamp != file.write_stamp && !file.write_stamp.empty()) {
      if (!file.is_writable) return make_change_error(path);
      has_written_files_ = true;
    } else if (!files_.contains(path)) {
      std::error_code ignored_error;
      hashed_data_size_bytes_ += static_cast<int64_t>(
          std::min<uintmax_t>(fs::file_size(path, ignored_error), kMaxHashedDataSizeBytes));
      Result<File> data_file =
          read_data_file(path, hashed_data_size_bytes_ > kMaxTotalHashedSizeBytes);
      RETURN_IF_ERROR(data_file);
      data_file->write_stamp = write_stamp;
      files_[path] = *std::move(data_file);
    }
  }
  return {};
}

Result<ModelFiles::File> ModelFiles::read_data_file(const fs::path& path, bool is_sparsely_hashed) {
  Result<Digest> digest = compute_data_digest(path, is_sparsely_hashed);
  RETURN_IF_ERROR(digest);
  return File{Role::kData, path, "", *std::move(digest), is_elf_file(path), is_sparsely_hashed};
}

bool ModelFiles::has_content_hash(const File& file, uint64_t content_hash) const {
  if (truncate_digest(get_portable_digest(file)) == content_hash) return true;
  if (file.role != Role::kData) return false;
  // The validation may have opened other files before this one.
  const Result<File> rehashed_file = read_data_file(file.watched_path, !file.is_sparsely_hashed);
  return rehashed_file && truncate_digest(get_portable_digest(*rehashed_file)) == content_hash;
}

std::optional<fs::path> ModelFiles::find_edited_file(
    std::map<uint64_t, uint64_t> content_hashes) const {
  int entry_count = 0;
  std::error_code ignored_error;
  for (std::deque directories{directory_}; !directories.empty(); directories.pop_front()) {
    for (const auto& entry : fs::directory_iterator(directories.front(), ignored_error)) {
      if (content_hashes.empty() || ++entry_count > kMaxSearchedEntryCount) return std::nullopt;
      if (entry.is_directory(ignored_error)) directories.push_back(entry);
      const auto expected = content_hashes.extract(truncate_digest(compute_path_digest(entry)));
      if (!expected) continue;
      const Result<File> file = read_data_file(entry, /*is_sparsely_hashed=*/true);
      if (file && !has_content_hash(*file, expected.mapped())) return entry.path();
    }
  }
  return std::nullopt;
}

Digest ModelFiles::compute_path_digest(const fs::path& path) const {
  return compute_digest(path.lexically_relative(directory_).native());
}

Digest ModelFiles::get_portable_digest(const File& file) const {
  return file.is_elf && !build_id_.empty() ? compute_digest(build_id_) : file.digest;
}

Digest ModelFiles::compute_combined_digest(bool includes_bytecode) const {
  std::set<std::string> entries;
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity)
      entries.insert(compute_path_digest(path) + get_portable_digest(file));
  }
  for (const fs::path& path : includes_bytecode ? bytecode_paths_ : std::set<fs::path>()) {
    if (const Result<Digest> digest = compute_file_digest(path))
      entries.insert(compute_path_digest(path) + *digest);
  }
  std::string text = source_digest_;
  for (const std::string& entry : entries) text += entry;
  return compute_digest(text);
}

pb::ModelFingerprint ModelFiles::compute_fingerprint() const {
  pb::ModelFingerprint fingerprint;
  fingerprint.set_has_written_files(has_written_files_);
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity) continue;
    pb::ModelFingerprint::File& entry =
        *(file.role == Role::kData ? fingerprint.add_data_files() : fingerprint.add_programs());
    entry.set_path_hash(truncate_digest(compute_path_digest(path)));
    entry.set_content_hash(truncate_digest(get_portable_digest(file)));
  }
  return fingerprint;
}

Result<void> ModelFiles::check_fingerprint(const pb::ModelFingerprint& expected) const {
  std::map<uint64_t, uint64_t> content_hashes;
  for (const auto* entries : {&expected.programs(), &expected.data_files()}) {
    for (const auto& entry : *entries) content_hashes[entry.path_hash()] = entry.content_hash();
  }
  // A constructor that fills a cache reads other files than one that finds it.
  const bool needs_same_paths = !has_written_files_ && !expected.has_written_files();
  const auto refuse_file = [](const std::string& subject, std::string_view change) {
    return make_error(ErrorCode::kConflict,
                      "{} was {} after the job was submitted, or differs between the nodes; undo "
                      "that, or submit the job again",
                      subject, change);
  };
  int data_file_count = 0;
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity) continue;
    data_file_count += file.role == Role::kData ? 1 : 0;
    const auto entry = content_hashes.extract(truncate_digest(compute_path_digest(path)));
    if (!entry) {
      if (file.role == Role::kData && needs_same_paths) return refuse_file(path, "added");
    } else if (!has_content_hash(file, entry.mapped())) {
      return refuse_file(path, "edited");
    }
  }
  // A cache hides its source from this constructor.
  for (const auto& program : expected.programs()) content_hashes.erase(program.path_hash());
  if (const auto path = find_edited_file(std::move(content_hashes)))
    return refuse_file(*path, "edited");
  if (!needs_same_paths || data_file_count == expected.data_files_size()) return {};
  return refuse_file("a data file in " + directory_.string(), "removed");
}

Result<void> ModelFiles::check_data_directory() {
  if (std::ranges::all_of(listing_stamps_, [](const auto& entry) {
        return read_write_stamp(entry.first) == entry.second;
      })) {
    return {};
  }
  const Result<std::set<fs::path>> paths = list_data_directory();
  RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    const auto entry = files_.find(path);
    if (entry == files_.end() || entry->second.role != Role::kIdentity)
      return make_change_error(path.parent_path(), "given the file " + path.filename().string());
  }
  return {};
}

Result<void> ModelFiles::check_unwritten() {
  for (const auto& [path, file] : files_) {
    if (read_write_stamp(file.watched_path) != file.write_stamp) return make_change_error(path);
  }
  return check_data_directory();
}

Result<void> ModelFiles::check_contents() {
  for (auto& [path, file] : files_) {
    std::string write_stamp = read_write_stamp(file.watched_path);
    if (write_stamp == file.write_stamp) continue;
    const Result<Digest> digest =
        file.role == Role::kData ? compute_data_digest(file.watched_path, file.is_sparsely_hashed)
                                 : compute_file_digest(file.watched_path);
    if (!digest || *digest != file.digest) return make_change_error(path);
    file.write_stamp = std::move(write_stamp);
  }
  return check_data_directory();
}

void ModelFiles::follow_library_inode(const fs::path& path) {
  files_.at(path).watched_path = fmt::format("/proc/self/fd/{}", library_.get());
}

}  // namespace parareal
