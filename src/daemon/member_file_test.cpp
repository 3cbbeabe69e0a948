#include "daemon/member_file.h"

#include <gtest/gtest.h>

#include "common/atomic_file.h"
#include "common/file.h"
#include "common/test_directory.h"

namespace parareal {
namespace {

TEST(MemberFileTest, ReturnsTheAddressesThatWereWritten) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "node.toml.members";
  EXPECT_EQ(*read_member_file(path), MemberList());
  for (const MemberList& member_list : {MemberList{{"a:7400", "[::1]:7400"}}, MemberList{},
                                        MemberList{{"a:7400"}, {1, UINT64_MAX}}}) {
    ASSERT_TRUE(write_member_file(path, member_list));
    EXPECT_EQ(*read_member_file(path), member_list);
  }
}

TEST(MemberFileTest, ReadsVersion1AndRefusesDamageAndLaterVersions) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "node.toml.members";
  ASSERT_TRUE(replace_file(path, "parareal-members/1\na:7400\n"));
  EXPECT_EQ(read_member_file(path)->addresses.size(), 1);
  ASSERT_TRUE(write_member_file(path, {{"a:7400", "b:7400"}, {7}}));
  const std::string text = *read_file(path, 1000);
  for (const std::string& content :
       {text.substr(0, text.find("b:7400")), text.substr(0, text.size() - 2) + "1\n", std::string(),
        std::string("parareal-members/4\na:7400\n"),
        std::string(text).replace(text.find(":7:"), 3, ":6:")}) {
    ASSERT_TRUE(replace_file(path, content));
    EXPECT_EQ(read_member_file(path).error().code, ErrorCode::kDataLoss) << content;
  }
}

}  // namespace
}  // namespace parareal
