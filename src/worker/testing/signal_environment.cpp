// Like the daemon, a test process must survive a write to the channel of a worker that has ended.
#include <gtest/gtest.h>

#include <csignal>

namespace parareal {
namespace {

class SignalEnvironment : public testing::Environment {
  void SetUp() override { std::signal(SIGPIPE, SIG_IGN); }
};

[[maybe_unused]] const testing::Environment* const kEnvironment =
    testing::AddGlobalTestEnvironment(new SignalEnvironment);

}  // namespace
}  // namespace parareal
