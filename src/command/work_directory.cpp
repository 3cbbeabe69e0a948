#include "command/work_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "command/archive.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTemplateSizeBytes = size_t{16} << 20;
// 2000-01-01, as in a bundle. A file with another time has been written by the launch.
constexpr time_t kStagedFileTimeS = 946'684'800;

Result<void> mark_as_staged(const fs::path& path) {
  const std::array<timespec, 2> times{{{kStagedFileTimeS, 0}, {kStagedFileTimeS, 0}}};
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

// Its functions throw fs::filesystem_error.
class ModelFileStager {
 public:
  ModelFileStager(const fs::path& directory, const ModelImage& image, const LaunchPlan& plan,
                  const TemplateVariables& variables)
      : directory_(directory), image_(image), plan_(plan), variables_(variables) {}

  // `name` is relative, like all names below.
  Result<void> stage_directory(const fs::path& name) const {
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

 private:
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

  Result<void> stage_entry(const fs::directory_entry& entry, const fs::path& name) const {
    const fs::path target = directory_ / name;
    std::error_code ignored_error;
    const fs::file_status source_status = entry.status(ignored_error);
    if (fs::exists(target)) {
      const bool is_merged = fs::is_directory(target) && fs::is_directory(source_status);
      return is_merged ? stage_directory(name) : Result<void>();
    }
    if (fs::is_directory(source_status) && !entry.is_symlink()) return stage_directory(name);
    if (!fs::is_regular_file(source_status) || !is_declared_as_written(name)) {
      fs::create_symlink(get_visible_model_directory(image_) / name, target);
      return {};
    }
    fs::copy_file(entry, target);
    fs::permissions(target, fs::perms::owner_write, fs::perm_options::add);
    return mark_as_staged(target);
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
};

}  // namespace

Result<void> create_work_directory(const fs::path& directory, const ModelImage& image,
                                   const LaunchPlan& plan, const TemplateVariables& variables,
                                   const BlobFile* start_state, const StateNames& state_names) try {
  if (start_state != nullptr) {
    const Result<std::vector<fs::path>> paths = unpack_archive(
        *start_state, directory, std::bind_front(&StateNames::get_read_name, &state_names));
    RETURN_IF_ERROR(paths);
    for (const fs::path& path : *paths) RETURN_IF_ERROR(mark_as_staged(path));
  }
  return ModelFileStager(directory, image, plan, variables).stage_directory("");
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

Result<std::vector<std::string>> list_written_files(const fs::path& directory) try {
  std::vector<std::string> names;
  for (const fs::path& path : fs::recursive_directory_iterator(directory)) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) return make_errno_error("stat", path);
    if (S_ISREG(status.st_mode) && status.st_mtime != kStagedFileTimeS)
      names.push_back(path.lexically_relative(directory));
  }
  std::ranges::sort(names);
  return names;
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

}  // namespace parareal
