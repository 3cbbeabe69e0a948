#include "job/cluster_id_key.h"

#include "common/atomic_file.h"
#include "common/file.h"
#include "job/toml_document.h"

namespace parareal {
namespace {

constexpr size_t kMaxFileSizeBytes = size_t{1} << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

Result<ClusterId> parse_configured_id(const nlohmann::json& document,
                                      const std::filesystem::path& path) {
  JsonReader reader(document, "the configuration");
  const ClusterId cluster_id = read_cluster_id(reader);
  const Result<void> outcome = reader.get_result();
  if (outcome) return cluster_id;
  return make_error(outcome.error().code, "{}: {}", path.string(), outcome.error().message);
}

}  // namespace

ClusterId read_cluster_id(JsonReader& reader) {
  const nlohmann::json* value = reader.get_value(kClusterIdKey);
  if (value == nullptr) return 0;
  const auto cluster_id = parse_cluster_id(value->is_string() ? value->get<std::string>() : "");
  if (cluster_id) return *cluster_id;
  reader.refuse_value(kClusterIdKey, "a string of 16 hexadecimal digits, not all 0");
  return 0;
}

Result<ClusterId> read_configured_cluster_id(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxFileSizeBytes);
  if (!text && text.error().code == ErrorCode::kNotFound) return 0;
  RETURN_IF_ERROR(text);
  const Result<nlohmann::json> document = parse_toml(*text, path);
  RETURN_IF_ERROR(document);
  return parse_configured_id(*document, path);
}

Result<void> store_configured_cluster_id(const std::filesystem::path& path, ClusterId cluster_id) {
  Result<std::string> text = read_file(path, kMaxFileSizeBytes);
  RETURN_IF_ERROR(text);
  Result<nlohmann::json> document = parse_toml(*text, path);
  RETURN_IF_ERROR(document);
  const Result<ClusterId> former_id = parse_configured_id(*document, path);
  RETURN_IF_ERROR(former_id);
  if (*former_id == cluster_id) return {};
  std::error_code ignored_error;
  const std::filesystem::path target_path = std::filesystem::canonical(path, ignored_error);
  const std::string digits = format_cluster_id(cluster_id);
  if (*former_id == 0) {
    const size_t index = text->starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
    return replace_file(target_path,
                        text->insert(index, fmt::format("{} = {:?}\n", kClusterIdKey, digits)));
  }
  // The former digits may also be in a comment or a path.
  const std::string former_digits = std::exchange(document->at(kClusterIdKey), digits);
  for (size_t index = text->find(former_digits); index != std::string::npos;
       index = text->find(former_digits, index + 1)) {
    const std::string new_text = std::string(*text).replace(index, digits.size(), digits);
    const Result<nlohmann::json> new_document = parse_toml(new_text, path);
    if (new_document && *new_document == *document) return replace_file(target_path, new_text);
  }
  return make_error(ErrorCode::kInvalidArgument, "{}: write cluster_id without escape sequences",
                    path.string());
}

}  // namespace parareal
