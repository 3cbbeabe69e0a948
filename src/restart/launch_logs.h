// Reads what a launch has printed. Memory use is independent of the logs' sizes.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Fails with kModelFailure unless `success_text` is empty or occurs in one of `logs`.
Result<void> check_success_text(std::span<const LaunchFile> logs, std::string_view success_text);

// Returns `error` with the lines of `logs` that report errors or, if there are none, their last
// lines. They are valid UTF-8 without control characters, and take at most 4 KiB.
Error append_log_excerpt(Error error, std::span<const LaunchFile> logs);

}  // namespace parareal::restart
