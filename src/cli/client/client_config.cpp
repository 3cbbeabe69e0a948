#include "cli/client/client_config.h"

#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
#include "common/file.h"
#include "job/cluster_id_key.h"
#include "job/json_reader.h"
#include "transport/credentials.h"

namespace parareal::cli {
namespace {

constexpr size_t kMaxPathSizeBytes = 4096;
constexpr size_t kMaxCertificateFileSizeBytes = 1 << 20;

std::vector<std::string> read_api_urls(JsonReader& reader) {
  std::vector<std::string> urls;
  const nlohmann::json* values = reader.get_value("api_urls");
  if (values != nullptr && values->is_array()) {
    for (const nlohmann::json& value : *values) {
      std::string url = value.is_string() ? value.get<std::string>() : "";
      if (url.ends_with('/')) url.pop_back();
      if (url.starts_with("http://") || url.starts_with("https://")) urls.push_back(url);
    }
  }
  if (urls.empty() || urls.size() != values->size()) {
    reader.refuse_value("api_urls", "a list of one or more http:// or https:// URLs");
  }
  return urls;
}

}  // namespace

Result<ClientConfig> read_client_config(const std::filesystem::path& path) {
  const Result<nlohmann::json> document = read_toml_file(path);
  RETURN_IF_ERROR(document);
  JsonReader reader(*document, "the client configuration");
  ClientConfig config{.api_urls = read_api_urls(reader), .credentials = {}};
  const std::string token_file = reader.get_text("token_file", kMaxPathSizeBytes);
  const std::string certificate_file = reader.get_text("certificate_file", kMaxPathSizeBytes, "");
  config.credentials.cluster_id = read_cluster_id(reader);
  reader.refuse_unread_keys();
  if (const Result<void> result = reader.get_result(); !result) {
    return make_error(result.error().code, "{}: {}", path.string(), result.error().message);
  }

  const Result<std::string> token = read_token(path.parent_path() / token_file);
  RETURN_IF_ERROR(token);
  config.credentials.token = *token;
  if (!certificate_file.empty()) {
    // A model may change the working directory.
    config.credentials.certificate_file =
        std::filesystem::absolute(path.parent_path() / certificate_file);
  }
  return config;
}

Result<void> write_client_config(const std::filesystem::path& directory,
                                 const std::vector<std::string>& api_urls) {
  const std::filesystem::path path = directory / kClientConfigFileName;
  nlohmann::json config{{"api_urls", api_urls},
                        {"token_file", kTokenFileName},
                        {"certificate_file", kCertificateFileName}};
  if (const auto cluster_id = read_configured_cluster_id(path); cluster_id && *cluster_id != 0) {
    config[kClusterIdKey] = format_cluster_id(*cluster_id);
  }
  return replace_file(path, format_toml(config));
}

Result<std::filesystem::path> copy_client_config(const std::filesystem::path& source_path,
                                                 const std::string& token,
                                                 const std::filesystem::path& directory) {
  const Result<ClientConfig> source = read_client_config(source_path);
  RETURN_IF_ERROR(source);
  RETURN_IF_ERROR(create_directories_durably(directory));
  const std::string token_line = token + "\n";
  RETURN_IF_ERROR(
      write_new_file(directory / kTokenFileName, std::as_bytes(std::span(token_line)), 0600));
  RETURN_IF_ERROR(sync_path(directory / kTokenFileName));
  nlohmann::json config{{"api_urls", source->api_urls}, {"token_file", kTokenFileName}};
  if (!source->credentials.certificate_file.empty()) {
    const auto certificate =
        read_file(source->credentials.certificate_file, kMaxCertificateFileSizeBytes);
    RETURN_IF_ERROR(certificate);
    RETURN_IF_ERROR(replace_file(directory / kCertificateFileName, *certificate));
    config["certificate_file"] = kCertificateFileName;
  }
  if (source->credentials.cluster_id != 0)
    config[kClusterIdKey] = format_cluster_id(source->credentials.cluster_id);
  const std::filesystem::path path = directory / kClientConfigFileName;
  RETURN_IF_ERROR(replace_file(path, format_toml(config)));
  return path;
}

}  // namespace parareal::cli
