#include "worker/fingerprint/model_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <ranges>

#include "worker/fingerprint/data_file_comparison.h"
#include "worker/fingerprint/file_locations.h"
#include "worker/fingerprint/program_search.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileSizeBytes = size_t{2} << 30;
constexpr int kMaxTracedEntryCount = 10'000;  // A job's JSON has at most 1 MiB.
constexpr int kMaxListedEntryCount = 10'000;

const std::time_t kProcessStartTime = std::time(nullptr);

// Resolves the last symbolic link in `path` that is newer than this process. Empty if it has none.
// A rename keeps a link's st_mtime.
std::optional<fs::path> resolve_new_link(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) == 0 && S_ISLNK(status.st_mode) &&
      status.st_mtime >= kProcessStartTime) {
    std::error_code ignored_error;
    return (path.parent_path() / fs::read_symlink(path, ignored_error)).lexically_normal();
  }
  if (!path.has_relative_path()) return std::nullopt;
  const std::optional<fs::path> directory = resolve_new_link(path.parent_path());
  return directory ? std::optional(*directory / path.filename()) : std::nullopt;
}

Result<Digest> compute_file_digest(const fs::path& path) {
  const Result<std::string> content = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(content);
  return compute_digest(*content);
}

Error make_change_error(const fs::path& path, std::string_view change = "replaced") {
  return make_error(ErrorCode::kConflict,
                    "{} was {} while its model was in use; restore it, or restart the nodes "
                    "and submit the job again",
                    path.string(), change);
}

Error make_mismatch_error(const std::string& subject, std::string_view change) {
  return make_error(ErrorCode::kConflict,
                    "{} was {} after the job was submitted, or differs between the nodes; undo "
                    "that, or submit the job again",
                    subject, change);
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
                                                   SourceDigests source_digests) {
  ModelFiles files(name, directory);
  files.source_digests_ = std::move(source_digests);
  for (const std::string& path : source_paths) {
    if (path.ends_with(".py")) files.snapshot_paths_.insert(path);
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
      std::error_code ignored_error;
      has_missing_files_ |= write_stamp.empty() || fs::is_empty(*entry, ignored_error);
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

Result<void> ModelFiles::add_used_files(const UsedFiles& used_files) {
  const auto [local_accesses, external_accesses] = locate_files(used_files.accesses, directory_);
  std::vector<fs::path> created_paths;
  const bool has_created_files =
      std::ranges::any_of(std::views::values(used_files.accesses), &FileAccess::is_created);
  for (const auto& [path, access] : local_accesses) {
    if (snapshot_paths_.contains(path)) continue;
    RETURN_IF_ERROR(add_data_file(path, access, has_created_files));
    if (access.is_created) created_paths.push_back(path);
  }
  for (const auto& [path, access] : external_accesses) {
    if (is_platform_file(path) || is_python_file(path)) continue;
    if (!access.is_loaded) {
      if (!access.is_created && !access.is_written) external_data_paths_.insert(path);
    } else if (access.is_created) {
      created_paths.push_back(path);
    } else {
      RETURN_IF_ERROR(add_installed_library(path));
    }
  }
  for (const auto& [name, paths] : used_files.packages) add_package(name, paths);

  const auto lacks_origin = [](const File& file) {
    return file.is_written && file.origin.source_hash == 0;
  };
  if (created_paths.empty() && std::ranges::none_of(std::views::values(files_), lacks_origin))
    return {};
  const FileOrigin origin{.source_hash = compute_source_hash()};
  for (auto& [path, file] : files_) {
    if (lacks_origin(file)) file.origin = origin;
  }
  for (const fs::path& path : created_paths) write_file_origin(path, name_, origin);
  return {};
}

void ModelFiles::mark_solver_outputs(const FileAccesses& accesses) const {
  const auto [local_accesses, external_accesses] = locate_files(accesses, directory_);
  for (const auto& [path, access] : external_accesses) remove_file_origin(path);
  for (const auto& [path, access] : local_accesses)
    write_file_origin(path, name_, {.is_solver_output = true});
}

Result<void> ModelFiles::add_data_file(const fs::path& path, FileAccess access,
                                       bool has_created_files) {
  const std::string write_stamp = read_write_stamp(path);
  if (write_stamp.empty()) return {};  // A temporary file.
  if (!access.is_created && !access.is_written && !access.write_stamp.empty() &&
      write_stamp != access.write_stamp) {
    if (!access.is_writable) return make_change_error(path);
    access.is_written = true;
  }
  if (files_.contains(path)) return {};
  File file{Role::kData, "", "", compute_digest(std::string()), is_elf_file(path)};
  file.is_read = access.is_read || access.is_loaded;
  file.is_written = access.is_written || access.is_created;
  file.has_lost_content = access.has_lost_content;
  file.is_writable = access.is_writable;
  const std::optional<fs::path> target_path = resolve_new_link(path);
  file.is_linked = target_path.has_value();
  if (target_path && !resolve_new_link(*target_path)) {
    const FileAccesses targets = locate_files({{*target_path, {}}}, directory_).local_accesses;
    if (!targets.empty()) file.target_path = targets.begin()->first;
  }
  // A generator may run only if its output is missing, and a running child may read at any time.
  file.is_optional = !file.is_written && !access.is_opened_by_interpreter && !access.is_loaded &&
                     (has_created_files || access.is_opened_by_running_child);
  if (!file.is_written) file.origin = read_file_origin(path, name_);
  if (file.is_read && !access.is_written && !file.origin.is_solver_output) {
    file.watched_path = access.is_loaded ? pin_library(path) : path;
    file.write_stamp = access.is_loaded ? read_write_stamp(file.watched_path) : write_stamp;
  }
  // A log that is only appended to may be large.
  file.is_sparsely_hashed = (!file.is_read && !access.is_created) || hash_budget_.add_file(path);
  const Result<Digest> digest = compute_data_digest(path, file.is_sparsely_hashed);
  // Another worker's constructor may be writing the same file.
  if (!digest && !file.is_written) return digest.error();
  if (digest) file.digest = *digest;
  files_[path] = std::move(file);
  return {};
}

Result<void> ModelFiles::add_installed_library(const fs::path& path) {
  // A constructor may have compiled the library, and removed it.
  if (files_.contains(path) || read_write_stamp(path).empty() ||
      read_file_origin(path, name_).source_hash != 0) {
    return {};
  }
  const fs::path watched_path = pin_library(path);
  File file{Role::kInstalledLibrary, watched_path, read_write_stamp(watched_path), "", true};
  const Result<Digest> digest = compute_data_digest(watched_path, file.is_sparsely_hashed);
  RETURN_IF_ERROR(digest);
  file.digest = *digest;
  const std::string file_name = path.filename();
  file.library_name = file_name.substr(0, file_name.find(".so")) + ".so";
  files_[path] = std::move(file);
  return {};
}

void ModelFiles::add_package(const std::string& name, const std::vector<fs::path>& paths) {
  const fs::path& path = paths.front();
  if (files_.contains(path) || is_platform_file(path) || !build_id_.empty()) return;
  // A namespace package has no file, and Python writes bytecode to its directory.
  std::error_code ignored_error;
  const fs::path watched_path = fs::is_directory(path, ignored_error) ? fs::path() : path;
  files_[path] = {.role = Role::kInstalledLibrary,
                  .watched_path = watched_path,
                  .write_stamp = read_write_stamp(watched_path),
                  .digest = compute_package_digest(paths),
                  .is_elf = false,
                  .library_name = name,
                  .package_paths = paths};
}

fs::path ModelFiles::pin_library(const fs::path& path) {
  Result<FileDescriptor> library = open_file(path, O_RDONLY);
  if (!library) return path;
  return fmt::format("/proc/self/fd/{}", pinned_libraries_.emplace_back(*std::move(library)).get());
}

uint64_t ModelFiles::compute_source_hash() const {
  // A cache also depends on NAME.d/, and on the code that computed it.
  std::set<std::string> digests = {compute_combined_digest(DigestRules::kCurrent)};
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity || file.is_written) continue;
    // The name of another cache may depend on its node, and a run directory's may be random.
    const uint64_t path_hash =
        file.origin.source_hash == 0 && !file.is_optional ? compute_path_hash(path, file) : 0;
    digests.insert(get_portable_digest(file) + std::to_string(path_hash));
  }
  HashBudget budget;
  for (const fs::path& path : external_data_paths_) {
    if (const Result<Digest> digest = compute_data_digest(path, budget.add_file(path)))
      digests.insert(*digest);
  }
  return truncate_digest(compute_digest(fmt::to_string(fmt::join(digests, ""))));
}

Error ModelFiles::describe_change(const fs::path& path, const File& file) {
  Error error = make_change_error(path);
  if (file.is_writable)
    error.message +=
        "; if it is a log that __init__ opens for update, move it out of the model directory";
  return error;
}

bool ModelFiles::is_rebuilt_cache(const File& file) const {
  return file.origin.source_hash != 0 &&
         read_file_origin(file.watched_path, name_).source_hash == file.origin.source_hash;
}

bool ModelFiles::matches_entry(const fs::path& path, const File& file,
                               const pb::ModelFingerprint::File& entry) const {
  // The next worker will read what this one has written.
  if (file.has_lost_content && !entry.is_written()) return false;
  if (truncate_digest(get_portable_digest(file)) == entry.content_hash()) return true;
  if (file.role != Role::kData) return false;
  if (!file.is_read && entry.is_written() && entry.is_unread()) return true;
  if (!file.has_lost_content && entry.source_hash() != 0 &&
      entry.source_hash() == file.origin.source_hash)
    return true;
  // The validation may have opened other files before this one.
  const Result<Digest> digest = compute_data_digest(path, !file.is_sparsely_hashed);
  return digest && truncate_digest(*digest) == entry.content_hash();
}

std::optional<fs::path> ModelFiles::find_edited_file(
    std::map<uint64_t, pb::ModelFingerprint::File> entries) const {
  int entry_count = 0;
  std::error_code ignored_error;
  for (std::deque directories{directory_}; !directories.empty(); directories.pop_front()) {
    for (const auto& entry : fs::directory_iterator(directories.front(), ignored_error)) {
      if (entries.empty() || ++entry_count > kMaxSearchedEntryCount) return std::nullopt;
      if (entry.is_directory(ignored_error)) directories.push_back(entry);
      const auto expected = entries.extract(truncate_digest(compute_path_digest(entry)));
      if (!expected) continue;
      const Result<Digest> digest = compute_data_digest(entry, /*is_sparsely_hashed=*/true);
      if (!digest) continue;
      File file{Role::kData, "", "", *digest, is_elf_file(entry), /*is_sparsely_hashed=*/true};
      file.origin = read_file_origin(entry, name_);
      if (!matches_entry(entry, file, expected.mapped())) return entry.path();
    }
  }
  return std::nullopt;
}

Digest ModelFiles::compute_path_digest(const fs::path& path) const {
  return compute_digest(path.lexically_relative(directory_).native());
}

uint64_t ModelFiles::compute_path_hash(const fs::path& path, const File& file) const {
  // No relative path begins with a slash.
  return truncate_digest(file.role == Role::kInstalledLibrary
                             ? compute_digest("/" + file.library_name)
                             : compute_path_digest(path));
}

Digest ModelFiles::get_portable_digest(const File& file) const {
  return file.is_elf && !build_id_.empty() ? compute_digest(build_id_) : file.digest;
}

Digest ModelFiles::compute_combined_digest(DigestRules rules) const {
  const bool includes_bytecode = rules == DigestRules::kLegacy;
  std::set<std::string> entries;
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity)
      entries.insert(compute_path_digest(path) + get_portable_digest(file));
  }
  for (const fs::path& path : includes_bytecode ? bytecode_paths_ : std::set<fs::path>()) {
    if (const Result<Digest> digest = compute_file_digest(path))
      entries.insert(compute_path_digest(path) + *digest);
  }
  std::string text = source_digests_.empty() ? "" : source_digests_.at(rules);
  for (const std::string& entry : entries) text += entry;
  return compute_digest(text);
}

pb::ModelFingerprint ModelFiles::compute_fingerprint() const {
  pb::ModelFingerprint fingerprint;
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity) continue;
    pb::ModelFingerprint::File& entry =
        *(file.role == Role::kData ? fingerprint.add_data_files() : fingerprint.add_programs());
    entry.set_path_hash(compute_path_hash(path, file));
    entry.set_content_hash(truncate_digest(get_portable_digest(file)));
    entry.set_source_hash(file.origin.source_hash);
    entry.set_is_solver_output(file.origin.is_solver_output);
    entry.set_is_written(file.is_written);
    entry.set_is_unread(!file.is_read || file.is_optional);
    // A target that a constructor has written may have a random path too.
    const auto target = files_.find(file.target_path);
    if (!file.target_path.empty() && file.origin.source_hash == 0 &&
        (target == files_.end() || !target->second.is_written)) {
      add_link_target(entry.path_hash(), truncate_digest(compute_path_digest(file.target_path)),
                      fingerprint);
    }
  }
  return fingerprint;
}

void ModelFiles::add_traced_inputs(const FileAccesses& accesses,
                                   pb::ModelFingerprint& fingerprint) const {
  const FileAccesses local_accesses = locate_files(accesses, directory_).local_accesses;
  HashBudget budget;
  for (const auto& [path, access] : local_accesses) {
    if (fingerprint.data_files_size() >= kMaxTracedEntryCount) return;
    const bool is_updated = access.is_writable && read_write_stamp(path) != access.write_stamp;
    if (!access.is_read || access.is_created || access.is_written || is_updated) continue;
    if (files_.contains(path) || snapshot_paths_.contains(path)) continue;
    const Result<Digest> digest = compute_data_digest(path, budget.add_file(path));
    if (!digest) continue;  // A temporary file.
    const FileOrigin origin = read_file_origin(path, name_);
    pb::ModelFingerprint::File& entry = *fingerprint.add_data_files();
    entry.set_path_hash(truncate_digest(compute_path_digest(path)));
    entry.set_content_hash(
        truncate_digest(get_portable_digest({Role::kData, "", "", *digest, is_elf_file(path)})));
    entry.set_source_hash(origin.source_hash);
    entry.set_is_solver_output(origin.is_solver_output);
  }
}

Result<void> ModelFiles::compare_contents(const pb::ModelFingerprint& expected) const {
  // Several installed libraries may have one name.
  std::multimap<uint64_t, pb::ModelFingerprint::File> entries;
  std::map<uint64_t, pb::ModelFingerprint::File> unused_entries;
  for (const auto& entry : expected.programs()) entries.emplace(entry.path_hash(), entry);
  for (const auto& entry : expected.data_files()) {
    entries.emplace(entry.path_hash(), entry);
    if (!entry.is_written()) unused_entries.emplace(entry.path_hash(), entry);
  }
  std::optional<fs::path> edited_cache_path;  // Its source explains more.
  for (const auto& [path, file] : files_) {
    if (file.role == Role::kIdentity) continue;
    const uint64_t path_hash = compute_path_hash(path, file);
    unused_entries.erase(path_hash);
    const auto [begin, end] = entries.equal_range(path_hash);
    const auto is_match = [&](const auto& entry) {
      return matches_entry(path, file, entry.second);
    };
    if (begin == end || std::any_of(begin, end, is_match)) continue;
    if (file.origin.source_hash != 0) {
      edited_cache_path = path;
      continue;
    }
    if (file.role != Role::kInstalledLibrary) return make_mismatch_error(path, "edited");
    Error error = make_mismatch_error("the installed library " + path.string(), "changed");
    error.message += fmt::format("; an identical {}.build-id declares libraries equivalent", name_);
    return error;
  }
  // A cache hides its source from this constructor.
  if (const auto path = find_edited_file(std::move(unused_entries)))
    return make_mismatch_error(*path, "edited");
  if (edited_cache_path) return make_mismatch_error(*edited_cache_path, "edited");
  return {};
}

Result<void> ModelFiles::check_fingerprint(const pb::ModelFingerprint& expected) const {
  RETURN_IF_ERROR(compare_contents(expected));
  std::set<uint64_t> link_path_hashes;
  for (const auto& [path, file] : files_) {
    if (file.is_linked) link_path_hashes.insert(compute_path_hash(path, file));
  }
  const auto path_hash =
      find_unmatched_data_file(compute_fingerprint(), expected, link_path_hashes);
  if (!path_hash) return {};
  for (const auto& [path, file] : files_) {
    if (compute_path_hash(path, file) == path_hash)
      return make_mismatch_error(path, "added or edited");
  }
  return make_mismatch_error("a data file in " + directory_.string(), "removed");
}

Result<void> ModelFiles::compare_source_files(const pb::ModelFingerprint& expected) const {
  pb::ModelFingerprint sources;
  *sources.mutable_programs() = expected.programs();
  for (const auto& entry : expected.data_files()) {
    if (entry.source_hash() == 0 && !entry.is_solver_output()) *sources.add_data_files() = entry;
  }
  return compare_contents(sources);
}

bool ModelFiles::has_other_caches(const pb::ModelFingerprint& expected) const {
  pb::ModelFingerprint caches;
  for (const auto& entry : expected.data_files()) {
    if (entry.source_hash() != 0 && !entry.is_written()) *caches.add_data_files() = entry;
  }
  return !compare_contents(caches);
}

Result<void> ModelFiles::compare_inputs(const pb::ModelFingerprint& expected,
                                        bool is_created) const {
  using Entry = pb::ModelFingerprint::File;
  const auto list_input_hashes = [is_created](const pb::ModelFingerprint& fingerprint) {
    std::multiset<uint64_t> hashes;
    for (const Entry& entry : fingerprint.data_files()) {
      if (!entry.is_written() && !entry.is_unread() && !entry.is_solver_output() &&
          (is_created || entry.source_hash() == 0))
        hashes.insert(entry.content_hash());
    }
    return hashes;
  };
  const std::multiset<uint64_t> actual_hashes = list_input_hashes(compute_fingerprint());
  const std::multiset<uint64_t> expected_hashes = list_input_hashes(expected);
  if (actual_hashes == expected_hashes ||
      (!is_created && !std::ranges::includes(actual_hashes, expected_hashes))) {
    return {};
  }
  return check_fingerprint(expected);
}

uint64_t ModelFiles::compute_listing_hash() const {
  uint64_t listing_hash = 0;
  int entry_count = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory_,
                                              fs::directory_options::follow_directory_symlink |
                                                  fs::directory_options::skip_permission_denied,
                                              error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (++entry_count > kMaxListedEntryCount) return 0;
    if (entry->path().filename() == "__pycache__" || entry->path().filename() == ".git") {
      entry.disable_recursion_pending();
    } else if (std::error_code ignored_error; entry->exists(ignored_error)) {
      listing_hash += truncate_digest(compute_path_digest(*entry));  // Independent of the order.
    }
  }
  return error ? 0 : listing_hash;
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
    if (read_write_stamp(file.watched_path) != file.write_stamp && !is_rebuilt_cache(file))
      return describe_change(path, file);
  }
  return check_data_directory();
}

Result<void> ModelFiles::check_contents() {
  for (auto& [path, file] : files_) {
    std::string write_stamp = read_write_stamp(file.watched_path);
    if (write_stamp == file.write_stamp || is_rebuilt_cache(file)) continue;
    const auto compute_current_digest = [&file]() -> Result<Digest> {
      if (!file.package_paths.empty()) return compute_package_digest(file.package_paths);
      return file.role == Role::kIdentity || file.role == Role::kPossibleProgram
                 ? compute_file_digest(file.watched_path)
                 : compute_data_digest(file.watched_path, file.is_sparsely_hashed);
    };
    const Result<Digest> digest = compute_current_digest();
    if (!digest || *digest != file.digest) return describe_change(path, file);
    file.write_stamp = std::move(write_stamp);
  }
  return check_data_directory();
}

void ModelFiles::follow_library_inode(const fs::path& path) {
  files_.at(path).watched_path = fmt::format("/proc/self/fd/{}", library_.get());
}

}  // namespace parareal
