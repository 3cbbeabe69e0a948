// SIGINT, SIGTERM and SIGHUP become an error that unwinds the command, so that it removes its
// temporary files and processes. A second SIGINT or SIGTERM removes the temporary output and ends
// the process at once.
#pragma once

#include <chrono>
#include <functional>

#include "common/result.h"

namespace parareal::cli {

void install_interrupt_handlers(bool is_second_signal_fatal = true);
// Fails if a signal has arrived.
Result<void> check_interrupt();
// Hides a pending signal from this thread during `function`, which must be brief.
void run_despite_interrupt(const std::function<void()>& function);
// Fails as soon as a signal arrives.
Result<void> sleep_interruptibly(std::chrono::milliseconds duration);
// Ends the process with the signal that arrived, if any.
void raise_pending_interrupt();

}  // namespace parareal::cli
