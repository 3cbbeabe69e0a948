#include "daemon/daemon_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/host_name.hpp>

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<DaemonConfig> parse_lines(const std::string& lines) {
  return parse_daemon_config("data_directory = 'data'\n" + lines, "/etc/parareal/node.toml");
}

TEST(DaemonConfigTest, DefaultsListenOnLoopback) {
  const DaemonConfig config = *parse_lines("");
  EXPECT_EQ(format_address(config.listen_address), "127.0.0.1:7400");
  EXPECT_THAT(config.node.seed_addresses, ElementsAre(config.node.address));
  EXPECT_EQ(config.node.api_url, "http://127.0.0.1:7401");
  EXPECT_EQ(config.node.failure_domain, boost::asio::ip::host_name());
  EXPECT_EQ(config.data_directory, "/etc/parareal/data");
  EXPECT_EQ(config.key_file, "/etc/parareal/cluster.key");
}

TEST(DaemonConfigTest, WildcardListenersAdvertiseAReachableHost) {
  const std::string listeners = "listen_address = '0.0.0.0:1'\napi_listen_address = '[::]:2'\n";
  EXPECT_EQ(parse_lines(listeners)->node.address, boost::asio::ip::host_name() + ":1");
  EXPECT_EQ(parse_lines(listeners + "advertised_address = 'a:3'")->node.api_url, "https://a:2");
}

TEST(DaemonConfigTest, AcceptsFilesAsEditorsSaveThem) {
  const DaemonConfig config = *parse_daemon_config(
      "\xef\xbb\xbf# comment\r\ndata_directory = '/data'\r\ncost_scale = 2\r\nsolve_slots = 4.0\r\n"
      "log_level = 'Debug'\r\n",
      "node.toml");
  EXPECT_EQ(config.data_directory, "/data");
  EXPECT_EQ(config.cost_scale, 2);
  EXPECT_EQ(config.node.solve_slot_count, 4);
  EXPECT_EQ(config.log_level, LogLevel::kDebug);
}

TEST(DaemonConfigTest, ErrorNamesTheKey) {
  for (const std::string line :
       {"solve_slot = 1", "solve_slots = -1", "name = 'a/b'", "listen_address = 'host'",
        "listen_address = 7400", "advertised_address = '0.0.0.0:1'",
        "api_listen_address = 'host:1'", "api_url = 'host:1'", "seed_addresses = 'host:1'",
        "seed_addresses = ['host:0']", "disk_share = 0", "cost_scale = nan", "key_file = ''",
        "log_level = 'all'"}) {
    const auto config = parse_lines(line);
    ASSERT_FALSE(config) << line;
    EXPECT_THAT(config.error().message, HasSubstr(line.substr(0, line.find(' '))));
  }
  EXPECT_THAT(parse_daemon_config("", "node.toml").error().message, HasSubstr("data_directory"));
}

TEST(DaemonConfigTest, SyntaxErrorNamesTheLine) {
  for (const char* line : {"name =", "[!]", "name = \u00fc", "name \u00fc= 'a'"}) {
    EXPECT_THAT(parse_lines(line).error().message, HasSubstr("node.toml:2:"));
  }
}

TEST(DaemonConfigTest, DeeplyDottedKeyIsRefused) {
  for (const int depth : {17, 1000, 8192, 100'000}) {
    std::string key = "a";
    for (int level = 0; level < depth; ++level) key += ".a";
    EXPECT_FALSE(parse_lines(fmt::format("[{0}]\n{0} = 1", key))) << depth;
  }
}

}  // namespace
}  // namespace parareal
