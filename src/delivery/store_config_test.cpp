#include "delivery/store_config.h"

#include <gmock/gmock.h>

#include "job/toml_document.h"

namespace parareal {
namespace {

using testing::HasSubstr;

Result<StoreConfigs> parse_stores(const std::string& text) {
  const Result<nlohmann::json> document = parse_toml(text, "node.toml");
  RETURN_IF_ERROR(document);
  JsonReader reader(*document, "the configuration");
  Result<StoreConfigs> stores = read_store_configs(reader, "/etc/parareal");
  RETURN_IF_ERROR(reader.get_result());
  return stores;
}

TEST(StoreConfigTest, DirectoryIsRelativeToTheConfiguration) {
  EXPECT_EQ(parse_stores("[stores.a]\ndirectory = 'results'")->at("a").directory,
            "/etc/parareal/results");
}

TEST(StoreConfigTest, ErrorsNameTheKeyAndQuoteNoCredential) {
  const std::string table = "[stores.a]\nbucket = 'b'\naccess_key_id = 'id'\n";
  const std::string endpoint = "endpoint = 'http://127.0.0.1:1'\n";
  const std::string secret = "secret_access_key = '31337'\n";
  const std::map<std::string, std::string> messages_by_text{
      {table + secret, "stores.a.endpoint"},
      {table + secret + "endpoint = 'http://id:31337@127.0.0.1'", "stores.a.endpoint"},
      {table + endpoint, "stores.a.secret_access_key"},
      {table + endpoint + "secret_access_key = 31337", "stores.a.secret_access_key"},
      {table + endpoint + "secret_access_key = 31337x", "node.toml:5:"},
      {table + endpoint + secret + "secret = '31337'", "secret"},
      {table + endpoint + secret + "directory = 'results'", "stores.a."},
      {secret, "[stores.NAME]"},
      {"[[stores]]\n" + secret, "[stores.NAME]"},
      {"[stores]\n" + secret, "[stores.NAME]"},
      {"[stores.'a/b']\ndirectory = 'results'", "store name"}};
  for (const auto& [text, message] : messages_by_text) {
    const Result<StoreConfigs> stores = parse_stores(text);
    ASSERT_FALSE(stores) << text;
    EXPECT_THAT(stores.error().message,
                testing::AllOf(HasSubstr(message), testing::Not(HasSubstr("31337"))));
  }
}

}  // namespace
}  // namespace parareal
