#include "restart/hang_detector.h"

#include <sys/stat.h>

#include "common/digest.h"
#include "common/process_list.h"
#include "common/utf8.h"

namespace parareal::restart {
namespace {

// Changes when a file is created, written or removed. Follows no link.
Digest compute_file_status_digest(const std::filesystem::path& directory) {
  DigestBuilder digest;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator
           entry(directory, std::filesystem::directory_options::skip_permission_denied, error),
       end;
       !error && entry != end; entry.increment(error)) {
    struct stat status{};
    if (lstat(entry->path().c_str(), &status) != 0) continue;
    const int64_t fields[] = {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
    digest.append(std::as_bytes(std::span(fields)));
  }
  return digest.finish();
}

}  // namespace

HangDetector::HangDetector(pid_t process_id, std::filesystem::path launch_directory,
                           Duration progress_timeout)
    : process_id_(process_id),
      launch_directory_(std::move(launch_directory)),
      progress_timeout_(progress_timeout) {}

Result<void> HangDetector::check_progress(TimePoint now) {
  if (now - previous_poll_time_ < kPollInterval / 2) return {};
  const Duration elapsed = std::min<Duration>(now - previous_poll_time_, 2 * kPollInterval);
  previous_poll_time_ = now;

  std::map<pid_t, Duration> stop_durations;
  Result<void> status;
  visit_descendants(process_id_, [&](pid_t descendant_id) {
    const ProcessStatus process = read_process_status(descendant_id);
    if (!process.is_stopped) return;
    const auto previous = stop_durations_.find(descendant_id);
    Duration& duration = stop_durations[descendant_id];
    duration = previous == stop_durations_.end() ? Duration() : previous->second + elapsed;
    if (duration < kStopTimeout) return;
    status = make_error(ErrorCode::kModelFailure,
                        "the launch hangs: its process '{}' has been stopped by a signal for {} s",
                        escape_invalid_utf8(process.name), kStopTimeout.count());
  });
  stop_durations_ = std::move(stop_durations);
  RETURN_IF_ERROR(status);

  Digest digest = compute_file_status_digest(launch_directory_);
  unchanged_duration_ = digest == file_status_digest_ ? unchanged_duration_ + elapsed : Duration();
  file_status_digest_ = std::move(digest);
  if (unchanged_duration_ < progress_timeout_) return {};
  return make_error(ErrorCode::kModelFailure,
                    "the launch hangs: it has printed nothing and written no file for "
                    "model.progress_timeout_s={}. Raise that key if the model is silent for longer",
                    progress_timeout_.count());
}

}  // namespace parareal::restart
