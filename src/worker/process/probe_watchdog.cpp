#include "worker/process/probe_watchdog.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "worker/process/process_tree.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// A slower model delays each of its submissions by this much, and gets no probe_digest.
constexpr std::chrono::seconds kProbeTimeout{5};
constexpr size_t kMaxListedPathCount = 10'000;

}  // namespace

ProbeWatchdog::ProbeWatchdog(fs::path model_directory, fs::path temporary_directory)
    : model_directory_(std::move(model_directory)),
      temporary_directory_(std::move(temporary_directory)),
      deadline_(std::chrono::steady_clock::now() + kProbeTimeout) {}

void ProbeWatchdog::watch_probe(const std::function<void()>& run_probe,
                                const std::function<void()>& handle_timeout) const {
  std::jthread thread;  // Joined after the destruction of `completion` has ended its wait.
  std::promise<void> completion;
  thread = std::jthread([&, future = completion.get_future()] {
    sigset_t signals;  // The model may expect its signals in its own threads.
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    if (future.wait_until(deadline_) == std::future_status::timeout &&
        std::ranges::includes(directory_paths_, list_directory_paths()) &&
        std::ranges::includes(output_paths_, list_output_paths())) {
      handle_timeout();
    }
  });
  run_probe();
}

// Breadth first, since the listing may be truncated.
std::set<fs::path> ProbeWatchdog::list_directory_paths() const {
  std::set<fs::path> paths;
  for (std::deque directories{model_directory_}; !directories.empty(); directories.pop_front()) {
    std::error_code error;
    for (fs::directory_iterator entry(directories.front(), error), end; !error && entry != end;
         entry.increment(error)) {
      if (paths.size() == kMaxListedPathCount) return paths;
      if (entry->path() == temporary_directory_.parent_path()) continue;
      paths.insert(*entry);
      if (std::error_code ignored_error; entry->is_directory(ignored_error))
        directories.push_back(*entry);
    }
  }
  return paths;
}

std::set<fs::path> ProbeWatchdog::list_output_paths() const {
  std::error_code ignored_error;
  const fs::path prefix = fs::canonical(temporary_directory_, ignored_error) / "";
  std::set<fs::path> paths = list_writable_open_files();
  std::erase_if(paths, [&](const fs::path& path) {
    return path.native().starts_with("/dev/") ||
           (!prefix.empty() && path.native().starts_with(prefix.native()));
  });
  return paths;
}

}  // namespace parareal
