#include "daemon/member_file.h"

#include <gtest/gtest.h>

#include "common/atomic_file.h"
#include "common/test_directory.h"

namespace parareal {
namespace {

TEST(MemberFileTest, ReturnsTheAddressesThatWereWritten) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "node.toml.members";
  EXPECT_TRUE(read_member_file(path)->empty());
  for (const std::vector<std::string>& addresses :
       {std::vector<std::string>{"a:7400", "[::1]:7400"}, std::vector<std::string>{}}) {
    ASSERT_TRUE(write_member_file(path, addresses));
    EXPECT_EQ(*read_member_file(path), addresses);
  }
}

TEST(MemberFileTest, RefusesAnotherVersion) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "node.toml.members";
  ASSERT_TRUE(replace_file(path, "parareal-members/2\na:7400\n"));
  const auto addresses = read_member_file(path);
  ASSERT_FALSE(addresses);
  EXPECT_EQ(addresses.error().message,
            path.string() + R"( starts with "parareal-members/2"; expected "parareal-members/1")");
}

}  // namespace
}  // namespace parareal
