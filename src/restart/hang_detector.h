// Detects a launch that will not end. MPI ranks poll while they wait for a hung one, so CPU time
// is no evidence of progress.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <string>

#include "common/result.h"

namespace parareal::restart {

// The default of model.progress_timeout_s.
inline constexpr double kDefaultProgressTimeoutS = 900;

class HangDetector {
 public:
  using Duration = std::chrono::duration<double>;
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr Duration kPollInterval{1};
  static constexpr Duration kStopTimeout{10};

  // Observes the descendants of `process_id` and the files under `launch_directory`, which must
  // include the launch's standard output and error.
  HangDetector(pid_t process_id, std::filesystem::path launch_directory, Duration progress_timeout);

  // Call it every kPollInterval or more often, from a process that is suspended together with the
  // launch: a longer gap counts as two intervals. Fails with kModelFailure once a process has been
  // stopped for kStopTimeout, or no file has changed for `progress_timeout`.
  Result<void> check_progress(TimePoint now = std::chrono::steady_clock::now());

 private:
  const pid_t process_id_;
  const std::filesystem::path launch_directory_;
  const Duration progress_timeout_;
  TimePoint previous_poll_time_{};
  std::string file_status_digest_;
  Duration unchanged_duration_{};
  std::map<pid_t, Duration> stop_durations_;
};

}  // namespace parareal::restart
