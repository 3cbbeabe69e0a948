#include "delivery/store_config.h"

#include <algorithm>

#include "job/delivery_target.h"

namespace parareal {
namespace {

constexpr size_t kMaxStoreCount = 16;
constexpr size_t kMaxTextSizeBytes = 4000;

bool is_token(std::string_view text) {
  return !text.empty() &&
         std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; });
}

bool is_endpoint(std::string_view url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) return false;
  url.remove_prefix(url.find("//") + 2);
  if (url.ends_with('/')) url.remove_suffix(1);
  return is_token(url) && url.find_first_of("/@?#") == std::string_view::npos;
}

std::string read_identifier(JsonReader& reader, const std::string& key,
                            const std::optional<std::string>& default_value = std::nullopt) {
  std::string text = reader.get_text(key, kMaxTextSizeBytes, default_value);
  if (!is_portable_name(text)) reader.refuse_value(key, kPortableNameExpectation);
  return text;
}

Result<StoreConfig> read_store(JsonReader reader, const std::string& name,
                               const std::filesystem::path& base_directory) {
  const auto read_path = [&](const std::string& key) -> std::filesystem::path {
    if (reader.get_value(key) == nullptr) return {};
    const std::string path = reader.get_text(key, kMaxTextSizeBytes);
    if (path.empty()) reader.refuse_value(key, "a path");
    return base_directory / path;
  };
  // The errors of a JsonReader quote the value.
  const auto read_secret = [&](const std::string& key, std::string& text, auto is_valid,
                               std::string_view expectation) -> Result<void> {
    if (const nlohmann::json* value = reader.get_value(key); value && value->is_string())
      value->get_to(text);
    if (is_valid(text)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "stores.{}.{} is missing or invalid; expected {}", name, key, expectation);
  };
  StoreConfig store;
  store.directory = read_path("directory");
  if (store.directory.empty()) {
    RETURN_IF_ERROR(read_secret("endpoint", store.endpoint, is_endpoint,
                                "https://HOST[:PORT] or http://HOST[:PORT], or the key directory"));
    if (store.endpoint.ends_with('/')) store.endpoint.pop_back();
    constexpr std::string_view kKeyExpectation = "ASCII text without spaces";
    RETURN_IF_ERROR(read_secret("access_key_id", store.access_key_id, is_token, kKeyExpectation));
    RETURN_IF_ERROR(
        read_secret("secret_access_key", store.secret_access_key, is_token, kKeyExpectation));
    store.bucket = read_identifier(reader, "bucket");
    store.region = read_identifier(reader, "region", "us-east-1");
    store.ca_file = read_path("ca_file");
  }
  const std::vector<std::string> unread_keys = reader.get_unread_keys();
  if (unread_keys.empty()) return store;
  return make_error(
      ErrorCode::kInvalidArgument,
      "unexpected key stores.{}.{:.64}; expected directory alone, or endpoint, bucket, "
      "access_key_id, secret_access_key, region and ca_file",
      name, unread_keys.front());
}

}  // namespace

Result<StoreConfigs> read_store_configs(JsonReader& reader,
                                        const std::filesystem::path& base_directory) {
  for (const std::string& key : reader.get_unread_keys()) {
    if (key != "access_key_id" && key != "secret_access_key") continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unexpected key {}; expected it in a table [stores.NAME]", key);
  }
  StoreConfigs stores;
  const nlohmann::json* tables = reader.get_value("stores");
  if (tables == nullptr) return stores;
  if (!tables->is_object() || tables->size() > kMaxStoreCount ||
      !std::ranges::all_of(*tables, &nlohmann::json::is_object)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stores is invalid; expected at most {} tables [stores.NAME]",
                      kMaxStoreCount);
  }
  JsonReader table_reader = reader.get_object("stores");
  for (const std::string& name : table_reader.get_unread_keys()) {
    if (!is_portable_name(name)) {
      return make_error(ErrorCode::kInvalidArgument, "the store name {:?} is invalid; expected {}",
                        name, kPortableNameExpectation);
    }
    Result<StoreConfig> store = read_store(table_reader.get_object(name), name, base_directory);
    RETURN_IF_ERROR(store);
    stores[name] = *std::move(store);
  }
  return stores;
}

}  // namespace parareal
