#include "command/work_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>
#include <utility>

#include "command/archive.h"
#include "command/carried_file_list.h"
#include "common/file_copy.h"
#include "restart/binary_file.h"
#include "restart/launch_logs.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTemplateSizeBytes = size_t{16} << 20;

Result<void> mark_as_staged(const fs::path& path, timespec time = {kStagedFileTimeS, 0}) {
  const std::array<timespec, 2> times{time, time};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0) return {};
  return make_errno_error("set the time of", path);
}

Error convert_error(const fs::filesystem_error& error) {
  errno = error.code().value();
  return make_errno_error("access", error.path2().empty() ? error.path1() : error.path2());
}

bool is_template(const fs::directory_entry& entry) {
  std::error_code ignored_error;
  return entry.path().extension() == ".template" && entry.is_regular_file(ignored_error);
}

// Throws fs::filesystem_error.
std::map<std::string, struct stat> list_regular_files(const fs::path& directory) {
  std::map<std::string, struct stat> statuses;
  for (const fs::path& path : fs::recursive_directory_iterator(directory)) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0)
      throw fs::filesystem_error("stat", path, {errno, std::generic_category()});
    if (S_ISREG(status.st_mode)) statuses[path.lexically_relative(directory)] = status;
  }
  return statuses;
}

std::pair<time_t, long> get_change_time(const struct stat& status) {
  return {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// `chmod` and `ln` change a file's change time as `cp -p` onto it does. Only the latter replaces a
// modification time that no other file has.
Result<void> assign_unique_times(const fs::path& directory, const LaunchPlan& plan,
                                 StagedFiles& files) {
  constexpr long kStepNs = 1000;
  for (long fraction_ns = 0; auto& [name, status] : files.statuses) {
    if (!find_matching_pattern(plan.output_patterns, name) ||
        find_matching_pattern(plan.state_patterns, name)) {
      continue;
    }
    RETURN_IF_ERROR(mark_as_staged(directory / name, {status.st_mtime, fraction_ns += kStepNs}));
    if (lstat((directory / name).c_str(), &status) != 0)
      return make_errno_error("stat", directory / name);
  }
  return {};
}

bool is_unchanged(const struct stat& staged, const struct stat& status) {
  const long fraction_ns = staged.st_mtim.tv_nsec;  // 0 on a file system with whole seconds.
  return staged.st_ino == status.st_ino && staged.st_size == status.st_size &&
         (get_change_time(staged) == get_change_time(status) ||
          (fraction_ns != 0 && fraction_ns == status.st_mtim.tv_nsec));
}

// Change times are coarse. After this, any change gives a staged file another one.
Result<void> wait_for_new_change_time(const fs::path& directory) {
  std::optional<std::pair<time_t, long>> first_time;
  for (int attempt_count = 0; attempt_count < 3000; ++attempt_count) {
    struct stat status{};
    if (utimensat(AT_FDCWD, directory.c_str(), nullptr, 0) != 0 ||
        stat(directory.c_str(), &status) != 0) {
      return make_errno_error("set the time of", directory);
    }
    if (first_time && get_change_time(status) != *first_time) return {};
    if (first_time) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    first_time = get_change_time(status);
  }
  return make_error(ErrorCode::kIo, "the change time of {} has not advanced within 3 s",
                    directory.string());
}

// Its functions throw fs::filesystem_error.
class ModelFileStager {
 public:
  ModelFileStager(const fs::path& directory, const ModelImage& image, const LaunchPlan& plan,
                  const TemplateVariables& variables, const StateNames& state_names,
                  bool copies_restart_files)
      : directory_(directory),
        image_(image),
        plan_(plan),
        variables_(variables),
        state_names_(state_names),
        copies_restart_files_(copies_restart_files) {}

  // Of the model's restart files that stage_files has staged.
  const std::vector<std::string>& get_restart_names() const { return restart_names_; }

  Result<void> stage_files() {
    RETURN_IF_ERROR(stage_directory(""));
    // A pattern matches only regular files.
    for (const auto& [name, target] : declared_links_) {
      const bool is_staged = fs::is_regular_file(fs::symlink_status(directory_ / target));
      RETURN_IF_ERROR(stage_copy((is_staged ? directory_ : image_.model_directory) / target, name));
    }
    return {};
  }

 private:
  // `name` is relative, like all names below.
  Result<void> stage_directory(const fs::path& name) {
    fs::create_directory(directory_ / name);
    std::vector<fs::directory_entry> entries(fs::directory_iterator(image_.model_directory / name),
                                             {});
    std::ranges::sort(entries);
    for (const fs::directory_entry& entry : entries) {
      if (is_template(entry)) RETURN_IF_ERROR(stage_template(name / entry.path().filename()));
    }
    for (const fs::directory_entry& entry : entries) {
      if (!is_template(entry)) RETURN_IF_ERROR(stage_entry(entry, name / entry.path().filename()));
    }
    return {};
  }

  Result<void> stage_template(const fs::path& name) const {
    const fs::path source = image_.model_directory / name;
    const Result<std::string> text = read_file(source, kMaxTemplateSizeBytes);
    RETURN_IF_ERROR(text);
    const Result<std::string> content = variables_.render(*text);
    if (!content)
      return make_error(content.error().code, "{}: {}", name.string(), content.error().message);
    const fs::path target = (directory_ / name).replace_extension();
    if (fs::exists(target)) return {};
    const auto mode = static_cast<mode_t>(fs::status(source).permissions()) | S_IWUSR;
    RETURN_IF_ERROR(write_new_file(target, std::as_bytes(std::span(*content)), mode));
    return mark_as_staged(target);
  }

  Result<void> stage_entry(const fs::directory_entry& entry, const fs::path& name) {
    const fs::path target = directory_ / name;
    std::error_code ignored_error;
    const fs::file_status source_status = entry.status(ignored_error);
    if (fs::exists(target)) {
      const bool is_merged = fs::is_directory(target) && fs::is_directory(source_status);
      return is_merged ? stage_directory(name) : Result<void>();
    }
    if (fs::is_directory(source_status) && !entry.is_symlink()) return stage_directory(name);
    const bool is_regular = fs::is_regular_file(source_status);
    const bool is_restart = is_regular && state_names_.is_read_name(name);
    if (is_restart) restart_names_.push_back(name);
    const bool needs_copy =
        (is_restart && copies_restart_files_) || (is_regular && is_declared_as_written(name));
    if (entry.is_symlink()) {
      const fs::path link_target =
          fs::canonical(entry).lexically_relative(fs::canonical(image_.model_directory));
      if (needs_copy) {
        declared_links_[name] = link_target;
        return {};
      }
      if (!is_template(fs::directory_entry(image_.model_directory / link_target))) {
        fs::create_symlink(("/" / link_target).lexically_relative("/" / name.parent_path()),
                           target);
        return {};
      }
    }
    if (needs_copy) return stage_copy(entry, name);
    fs::create_symlink(get_visible_model_directory(image_) / name, target);
    return {};
  }

  Result<void> stage_copy(const fs::path& source, const fs::path& name) const {
    const Result<bool> is_omitted = is_log_of_successful_execution(source, name);
    RETURN_IF_ERROR(is_omitted);
    if (*is_omitted) return {};
    const fs::path target = directory_ / name;
    RETURN_IF_ERROR(copy_whole_file(source, target));
    fs::permissions(target, fs::perms::owner_write, fs::perm_options::add);
    return mark_as_staged(target);
  }

  // A launch that appended to it would pass for successful. A program has that text too.
  Result<bool> is_log_of_successful_execution(const fs::path& source,
                                              const std::string& name) const {
    if (plan_.success_text.empty() || find_matching_pattern(plan_.state_patterns, name) ||
        !find_matching_pattern(plan_.log_patterns, name)) {
      return false;
    }
    const restart::LaunchFile log{name, fs::canonical(source)};
    const Result<void> outcome = restart::check_success_text({&log, 1}, plan_.success_text);
    if (!outcome && outcome.error().code == ErrorCode::kModelFailure) return false;
    RETURN_IF_ERROR(outcome);
    const Result<std::string> prefix = restart::read_file_range(log, 0, 4);
    RETURN_IF_ERROR(prefix);
    return !prefix->starts_with("#!") && *prefix != "\177ELF";
  }

  bool is_declared_as_written(const std::string& name) const {
    return find_matching_pattern(plan_.state_patterns, name) ||
           find_matching_pattern(plan_.output_patterns, name) ||
           find_matching_pattern(plan_.log_patterns, name);
  }

  const fs::path& directory_;
  const ModelImage& image_;
  const LaunchPlan& plan_;
  const TemplateVariables& variables_;
  const StateNames& state_names_;
  const bool copies_restart_files_;
  std::vector<std::string> restart_names_;
  std::map<fs::path, fs::path> declared_links_;  // The target of each link that a pattern matches.
};

// The arguments are those of create_work_directory.
Result<StagedFiles> stage_state(const fs::path& directory, const BlobFile& start_state,
                                const StateNames& state_names,
                                const restart::StateOverrides& overrides, bool orders_times) {
  std::map<std::string, std::string> read_names;
  bool has_list = false;
  RETURN_IF_ERROR(
      unpack_archive(start_state, directory, [&](const std::string& name) -> Result<std::string> {
        has_list |= name == restart::kCarriedFileListName;
        if (name == restart::kCarriedFileListName) return name;
        Result<std::string> read_name = state_names.get_read_name(name);
        if (read_name) read_names[name] = *read_name;
        return read_name;
      }));
  const fs::path list_path = directory / restart::kCarriedFileListName;
  const Result<CarriedFileRanks> ranks =
      has_list ? read_carried_file_list(list_path) : CarriedFileRanks();
  RETURN_IF_ERROR(ranks);
  fs::remove(list_path);
  int newest_rank = orders_times ? 1 : 0;
  for (const auto& [name, rank] : *ranks) newest_rank = std::max(newest_rank, rank + 1);
  const auto is_newest = [&](const auto& entry) { return !ranks->contains(entry.first); };
  StagedFiles files;
  files.newest_start_file_count = static_cast<int>(std::ranges::count_if(read_names, is_newest));
  if (overrides.time_direction < 0) newest_rank += files.newest_start_file_count;
  for (const auto& [name, read_name] : read_names) {
    if (overrides.is_omitted && overrides.is_omitted(name) && fs::remove(directory / read_name))
      continue;
    const auto entry = ranks->find(name);
    const int rank = entry == ranks->end()
                         ? std::exchange(newest_rank, newest_rank + overrides.time_direction)
                         : entry->second;
    RETURN_IF_ERROR(
        mark_as_staged(directory / read_name, {kStagedFileTimeS + kTimeStepS * rank, 0}));
    files.state_names.push_back(read_name);
    files.start_files[name] = entry != ranks->end();
  }
  return files;
}

}  // namespace

Result<StagedFiles> create_work_directory(
    const fs::path& directory, const ModelImage& image, const LaunchPlan& plan,
    const TemplateVariables& variables, const BlobFile* start_state, const StateNames& state_names,
    const restart::StateOverrides& overrides, bool orders_times) try {
  Result<StagedFiles> state_files =
      start_state != nullptr
          ? stage_state(directory, *start_state, state_names, overrides, orders_times)
          : StagedFiles();
  RETURN_IF_ERROR(state_files);
  StagedFiles files = *std::move(state_files);
  const bool begins_chain = files.state_names.empty();
  const int direction = begins_chain ? overrides.time_direction : 0;
  ModelFileStager stager(directory, image, plan, variables, state_names, direction != 0);
  RETURN_IF_ERROR(stager.stage_files());
  const std::vector<std::string>& names = stager.get_restart_names();
  if (begins_chain) files.newest_start_file_count = static_cast<int>(names.size());
  for (int64_t index = 0; direction != 0 && index < std::ssize(names); ++index) {
    const int64_t rank =
        std::min(direction > 0 ? index : std::ssize(names) - 1 - index, kMaxArchiveFileCount);
    RETURN_IF_ERROR(
        mark_as_staged(directory / names[index], {kStagedFileTimeS + kTimeStepS * rank, 0}));
  }
  files.statuses = list_regular_files(directory);
  RETURN_IF_ERROR(assign_unique_times(directory, plan, files));
  RETURN_IF_ERROR(wait_for_new_change_time(directory));
  return files;
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

Result<std::map<std::string, FileChange>> list_file_changes(const fs::path& directory,
                                                            const StagedFiles& staged_files) try {
  std::map<std::string, FileChange> changes;
  for (const auto& [name, status] : list_regular_files(directory)) {
    const auto staged = staged_files.statuses.find(name);
    const bool is_staged =
        staged != staged_files.statuses.end() && is_unchanged(staged->second, status);
    const bool is_modified =
        status.st_mtime < kStagedFileTimeS || status.st_mtime > kMaxStagedFileTimeS;
    changes[name] = is_modified ? FileChange::kModified
                    : is_staged ? FileChange::kNone
                                : FileChange::kCopied;
  }
  return changes;
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

}  // namespace parareal
