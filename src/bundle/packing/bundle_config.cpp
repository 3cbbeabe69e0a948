#include "bundle/packing/bundle_config.h"

#include <algorithm>
#include <ranges>

#include "bundle/declared_directories.h"
#include "common/file.h"
#include "job/json_reader.h"
#include "job/toml_document.h"

namespace parareal {
namespace {

constexpr size_t kMaxConfigSizeBytes = 1 << 20;
constexpr size_t kMaxVariableSizeBytes = 16384;

std::vector<std::string> read_strings(JsonReader& reader, const std::string& key) {
  const nlohmann::json* value = reader.get_value(key);
  if (value == nullptr) return {};
  const auto is_valid = [](const nlohmann::json& element) {
    const auto* text = element.get_ptr<const std::string*>();
    return text != nullptr && !text->empty() && text->find('\0') == std::string::npos;
  };
  if (value->is_array() && std::all_of(value->begin(), value->end(), is_valid)) return *value;
  reader.refuse_value(key, "an array of non-empty strings");
  return {};
}

}  // namespace

bool BundleConfig::is_excluded(const std::filesystem::path& path) const {
  return is_excluded_path(path, excluded_patterns);
}

std::vector<std::string> BundleConfig::get_search_path(const std::string& variable_name) const {
  return split_search_path(variables.contains(variable_name) ? variables.at(variable_name) : "");
}

Result<BundleConfig> read_bundle_config(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxConfigSizeBytes);
  std::error_code ignored_error;
  if (!text && text.error().code == ErrorCode::kNotFound && !is_symlink(path, ignored_error))
    return BundleConfig{};
  RETURN_IF_ERROR(text);
  const Result<nlohmann::json> document = parse_toml(*text, path);
  RETURN_IF_ERROR(document);

  JsonReader reader(*document, path.native());
  BundleConfig config;
  config.paths = read_strings(reader, "paths");
  config.programs = read_strings(reader, "programs");
  config.python_packages = read_strings(reader, "python_packages");
  for (const std::string& pattern : read_strings(reader, "exclude")) {
    // Removes a leading "./" and a trailing "/".
    config.excluded_patterns.push_back(
        (std::filesystem::path(pattern) / "").lexically_normal().parent_path());
  }
  config.is_cpu_independent = reader.get_boolean("cpu_independent", false);
  JsonReader variables = reader.get_object("variables");
  for (const std::string& name : variables.get_unread_keys()) {
    const nlohmann::json& value = *variables.get_value(name);
    config.variables[name] =
        value.is_number_integer() ? value.dump() : variables.get_text(name, kMaxVariableSizeBytes);
  }
  reader.refuse_unread_keys();
  if (const Result<void> result = reader.get_result(); !result)
    return make_error(result.error().code, "{}: {}", path.string(), result.error().message);
  return config;
}

std::vector<std::string> split_search_path(std::string_view text) {
  std::vector<std::string> directories;
  for (const auto& directory : std::views::split(text, ':')) {
    if (!directory.empty()) directories.emplace_back(directory.begin(), directory.end());
  }
  return directories;
}

}  // namespace parareal
