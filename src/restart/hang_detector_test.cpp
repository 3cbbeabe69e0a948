#include "restart/hang_detector.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/test_directory.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class HangDetectorTest : public testing::Test {
 protected:
  std::string poll_detector(int poll_count, std::chrono::seconds interval = 1s) {
    Result<void> status;
    for (int index = 0; index < poll_count && status; ++index) {
      status = detector_.check_progress(now_ += interval);
    }
    return get_error_message(status);
  }

  const TemporaryDirectory directory_;
  HangDetector detector_{getpid(), directory_.get_path(), 60s};
  HangDetector::TimePoint now_ = std::chrono::steady_clock::now();
};

TEST_F(HangDetectorTest, FailsOnceNoFileChangesForTheTimeout) {
  EXPECT_EQ(poll_detector(50), "");
  create_directory(directory_.get_path() / "output");
  EXPECT_EQ(poll_detector(50), "");
  write_text_file(directory_.get_path() / "output" / "log", "step 1");
  EXPECT_EQ(poll_detector(60), "");
  EXPECT_THAT(poll_detector(1), HasSubstr("model.progress_timeout_s=60"));
}

TEST_F(HangDetectorTest, DoesNotCountASuspension) { EXPECT_EQ(poll_detector(5, 1h), ""); }

TEST_F(HangDetectorTest, FailsOnceAProcessStaysStopped) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    while (true) pause();
  }
  const auto signal_child = [child_id](int signal_number, int wait_options) {
    kill(child_id, signal_number);
    waitpid(child_id, nullptr, wait_options);
  };
  signal_child(SIGSTOP, WUNTRACED);
  EXPECT_EQ(poll_detector(9), "");
  signal_child(SIGCONT, WCONTINUED);
  EXPECT_EQ(poll_detector(1), "");
  signal_child(SIGSTOP, WUNTRACED);
  EXPECT_EQ(poll_detector(10), "");
  EXPECT_THAT(poll_detector(1), HasSubstr("'restart_test' has been stopped"));
  signal_child(SIGKILL, 0);
}

}  // namespace
}  // namespace parareal::restart
