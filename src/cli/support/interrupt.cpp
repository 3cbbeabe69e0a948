#include "cli/support/interrupt.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/support/temporary_paths.h"

namespace parareal::cli {
namespace {

constexpr unsigned kHangupTimeoutS = 2;

std::atomic<int> pending_signal = 0;
thread_local bool is_signal_hidden = false;

// A further signal ends the process even if the removal blocks.
void install_fatal_handler(int signal_number) {
  struct sigaction action{};
  action.sa_handler = [](int received_signal) {
    remove_temporary_paths();
    std::raise(received_signal);
  };
  action.sa_flags = SA_RESETHAND | SA_NODEFER;
  sigaction(signal_number, &action, nullptr);
}

}  // namespace

void install_interrupt_handlers(bool is_second_signal_fatal) {
  struct sigaction action{};
  action.sa_handler = [](int signal_number) { pending_signal = signal_number; };
  if (is_second_signal_fatal) {
    action.sa_handler = [](int signal_number) {
      install_fatal_handler(signal_number);
      pending_signal = signal_number;
    };
  }
  action.sa_flags = SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  // nohup ignores SIGHUP. A closing terminal may send it twice and nobody sends a later one, so
  // SIGALRM ends a command that is within a long solve.
  action.sa_handler = [](int signal_number) {
    pending_signal = signal_number;
    install_fatal_handler(SIGALRM);
    alarm(kHangupTimeoutS);
  };
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaction(SIGHUP, &action, nullptr);
}

Result<void> check_interrupt() {
  if (pending_signal == 0 || is_signal_hidden) return {};
  return make_error(ErrorCode::kIo, "interrupted by signal {}", pending_signal.load());
}

void run_despite_interrupt(const std::function<void()>& function) {
  is_signal_hidden = true;
  function();
  is_signal_hidden = false;
}

Result<void> sleep_interruptibly(std::chrono::milliseconds duration) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point end = Clock::now() + duration;
  while (check_interrupt() && Clock::now() < end) {
    std::this_thread::sleep_until(std::min(end, Clock::now() + std::chrono::milliseconds(50)));
  }
  return check_interrupt();
}

void raise_pending_interrupt() {
  if (pending_signal != 0) std::raise(pending_signal);
}

}  // namespace parareal::cli
