#include "restart/launch_logs.h"

#include "common/test_directory.h"
#include "common/utf8.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

std::string quote_log(const std::string& content) {
  const TemporaryDirectory directory;
  const LaunchFile logs[] = {write_text_file(directory.get_path() / "log", content),
                             {"absent", directory.get_path() / "absent"}};
  return append_log_excerpt({ErrorCode::kModelFailure, "cause"}, logs).message;
}

TEST(LaunchLogsTest, FindsTheSuccessTextAcrossBlocks) {
  const TemporaryDirectory directory;
  const LaunchFile logs[] = {
      write_text_file(directory.get_path() / "a", "ROMS: DO"),
      write_text_file(directory.get_path() / "b", std::string((1 << 20) - 3, ' ') + "ended well")};
  EXPECT_TRUE(check_success_text(logs, "ended well"));
  EXPECT_TRUE(check_success_text({}, ""));
  EXPECT_THAT(get_error_message(check_success_text(logs, "ROMS: DONE")),
              testing::HasSubstr("model.success=\"ROMS: DONE\""));
}

TEST(LaunchLogsTest, QuotesEachErrorLineOnceInsteadOfTheLastLines) {
  EXPECT_EQ(quote_log("terror=1\n *** ERROR   no pickup\r\n*** ERROR no pickup\ntimings\n"),
            "cause\n  log: *** ERROR no pickup");
  EXPECT_EQ(quote_log("1\n2\n3\n4\n\n5\n6"),
            "cause\n  log: 2\n  log: 3\n  log: 4\n  log: 5\n  log: 6");
}

TEST(LaunchLogsTest, KeepsTheFirstAndLastErrorsWithinTheSizeLimit) {
  std::string content;
  for (int index = 0; index < 1000; ++index) {
    content += fmt::format("error {} \x1b[0m\xff{}\n", index, std::string(5000, 'x'));
  }
  const std::string message = quote_log(content);
  EXPECT_THAT(message, testing::HasSubstr("error 0 "));
  EXPECT_THAT(message, testing::HasSubstr("error 999 "));
  EXPECT_LT(message.size(), 4096);
  EXPECT_TRUE(is_valid_utf8(message));
  EXPECT_EQ(message.find('\x1b'), std::string::npos);
}

}  // namespace
}  // namespace parareal::restart
