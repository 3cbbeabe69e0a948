#include "worker/process/worker_directories.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <vector>

#include "common/digest.h"
#include "common/file.h"
#include "host/scratch_directory.h"

namespace parareal {
namespace {

constexpr size_t kNodeKeyDigitCount = 12;
// A removal reads directories that all programs share, which can take milliseconds. Small runs end
// a hundred workers per second, so the next removal waits for this many times as long.
constexpr int kRemovalPauseFactor = 50;
constexpr std::chrono::seconds kMaxRemovalPause{1};

using Clock = std::chrono::steady_clock;

}  // namespace

struct WorkerDirectories::RemovalQueue {
  void remove_directories() {
    const Clock::time_point start_time = Clock::now();
    remove_scratch_directories(std::exchange(prefixes, {}));
    next_time =
        Clock::now() + std::min<Clock::duration>(kRemovalPauseFactor * (Clock::now() - start_time),
                                                 kMaxRemovalPause);
  }

  std::vector<std::filesystem::path> prefixes;
  Clock::time_point next_time;
};

std::filesystem::path WorkerDirectories::get_node_prefix(const std::filesystem::path& parent,
                                                         std::string_view node_key) {
  return parent /
         ("parareal-" + format_hex(compute_digest(node_key)).substr(0, kNodeKeyDigitCount));
}

WorkerDirectories::WorkerDirectories(const std::filesystem::path& parent, std::string_view node_key,
                                     boost::asio::any_io_executor file_executor)
    : node_prefix_(get_node_prefix(parent, node_key)),
      file_executor_(std::move(file_executor)),
      removals_(std::make_shared<RemovalQueue>()) {
  remove_scratch_directories(node_prefix_);
}

WorkerDirectories::~WorkerDirectories() { remove_scratch_directories(node_prefix_); }

std::filesystem::path WorkerDirectories::make_path() const {
  return add_temporary_suffix(node_prefix_);
}

// What cannot be removed now is tried again when the node stops or starts.
void WorkerDirectories::request_removal(std::filesystem::path prefix) const {
  boost::asio::post(file_executor_, [executor = file_executor_, queue = removals_,
                                     prefix = std::move(prefix)] {
    queue->prefixes.push_back(prefix);
    if (queue->prefixes.size() > 1) return;
    const auto timer = std::make_shared<boost::asio::steady_timer>(executor, queue->next_time);
    timer->async_wait([queue, timer](boost::system::error_code) { queue->remove_directories(); });
  });
}

}  // namespace parareal
