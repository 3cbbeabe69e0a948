#include "worker/model_files.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cctype>
#include <set>

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileSizeBytes = size_t{2} << 30;
// Ends the search in a cycle of directory links.
constexpr int kMaxDirectoryDepth = 4;

// Differs after any write or replacement. Empty for a missing file.
std::string read_write_stamp(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {} {}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

bool contains_word(std::string_view text, std::string_view word) {
  const auto is_word_character = [text](size_t index) {
    return index < text.size() &&
           (std::isalnum(static_cast<unsigned char>(text[index])) != 0 || text[index] == '_');
  };
  for (size_t index = text.find(word); index != std::string_view::npos;
       index = text.find(word, index + 1)) {
    if (!is_word_character(index - 1) && !is_word_character(index + word.size())) return true;
  }
  return false;
}

// The permissions would not tell: some file systems make every file executable.
bool is_program(const fs::path& path) {
  if (path.extension() == ".py" || path.extension() == ".sh") return true;
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  std::string magic(SELFMAG, '\0');
  return file && read_exactly(file->get(), std::as_writable_bytes(std::span(magic))) &&
         (magic == ELFMAG || magic.starts_with("#!"));
}

Error make_replacement_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict,
                    "{} was replaced while its model was in use; restore it, or restart the nodes "
                    "and submit the job again",
                    path.string());
}

}  // namespace

Result<ModelFiles> ModelFiles::collect_for_library(const std::string& name, const fs::path& path) {
  ModelFiles files(path.parent_path());
  RETURN_IF_ERROR(files.add_file(path));
  Result<FileDescriptor> library = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(library);
  files.library_ = *std::move(library);
  RETURN_IF_ERROR(files.add_declared_files(name));
  return files;
}

Result<ModelFiles> ModelFiles::collect_for_sources(const std::string& name,
                                                   const fs::path& directory,
                                                   std::span<const std::string> source_paths,
                                                   const std::string& source_digest) {
  ModelFiles files(directory);
  files.source_digest_ = source_digest;
  for (const std::string& path : source_paths) {
    const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
    RETURN_IF_ERROR(content);
    RETURN_IF_ERROR(files.add_named_programs(*content, directory, 0));
  }
  RETURN_IF_ERROR(files.add_declared_files(name));
  return files;
}

Result<void> ModelFiles::add_file(const fs::path& path) {
  if (std::ranges::count(files_, path, &File::path) > 0) return {};
  std::string write_stamp = read_write_stamp(path);
  const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(content);
  files_.push_back(
      {path, path, std::move(write_stamp), compute_digest(*content), content->starts_with(ELFMAG)});
  return add_named_programs(*content, directory_, 0);
}

Result<void> ModelFiles::add_named_programs(std::string_view content, const fs::path& directory,
                                            int depth) {
  std::error_code ignored_error;  // The model cannot run what this process cannot reach.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored_error)) {
    const bool is_directory = entry.is_directory(ignored_error);
    const bool is_candidate = is_directory
                                  ? depth < kMaxDirectoryDepth
                                  : entry.is_regular_file(ignored_error) && is_program(entry);
    if (!is_candidate || !contains_word(content, entry.path().filename().native())) continue;
    RETURN_IF_ERROR(is_directory ? add_named_programs(content, entry, depth + 1) : add_file(entry));
  }
  return {};
}

Result<void> ModelFiles::add_declared_files(const std::string& name) {
  std::error_code error;
  const fs::path data_directory = directory_ / (name + ".d");
  for (fs::recursive_directory_iterator
           entry(data_directory, fs::directory_options::follow_directory_symlink, error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (entry->is_regular_file(error)) RETURN_IF_ERROR(add_file(*entry));
  }
  // A compiler's dependency file has the same name.
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    return make_error(ErrorCode::kInvalidArgument, "cannot list {}: {}", data_directory.string(),
                      error.message());
  }
  const Result<std::string> build_id =
      read_file(directory_ / (name + ".build-id"), kMaxFileSizeBytes);
  if (build_id) build_id_ = *build_id;
  if (build_id || build_id.error().code == ErrorCode::kNotFound) return {};
  return build_id.error();
}

Digest ModelFiles::compute_combined_digest() const {
  std::set<std::string> entries;
  for (const File& file : files_) {
    entries.insert(compute_digest(file.path.lexically_relative(directory_).native()) +
                   (file.is_elf && !build_id_.empty() ? compute_digest(build_id_) : file.digest));
  }
  std::string text = source_digest_;
  for (const std::string& entry : entries) text += entry;
  return compute_digest(text);
}

Result<void> ModelFiles::check_unwritten() const {
  for (const File& file : files_) {
    if (read_write_stamp(file.watched_path) != file.write_stamp)
      return make_replacement_error(file.path);
  }
  return {};
}

Result<void> ModelFiles::check_contents() {
  for (File& file : files_) {
    std::string write_stamp = read_write_stamp(file.watched_path);
    if (write_stamp == file.write_stamp) continue;
    const Result<std::string> content = read_file(file.watched_path, kMaxFileSizeBytes);
    if (!content || compute_digest(*content) != file.digest)
      return make_replacement_error(file.path);
    file.write_stamp = std::move(write_stamp);
  }
  return {};
}

void ModelFiles::follow_library_inode() {
  files_.front().watched_path = fmt::format("/proc/self/fd/{}", library_.get());
}

}  // namespace parareal
