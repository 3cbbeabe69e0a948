#include "cli/jobs/upload_renewer.h"

#include <condition_variable>
#include <set>

namespace parareal::cli {
namespace {

// The interval doubles up to a tenth of the time for which a node keeps an upload.
constexpr std::chrono::seconds kFirstInterval{2};
constexpr std::chrono::seconds kMaxInterval{60};

}  // namespace

std::jthread start_upload_renewal(const ClusterClient& client, const std::string& node_url,
                                  std::span<const LoadedJob> jobs) {
  std::set<std::string> digests;
  for (const LoadedJob& job : jobs) {
    for (const pb::ModelInput& input : job.get_problem().model().inputs())
      digests.insert(format_hex(input.blob().digest()));
  }
  if (digests.size() < 2) return {};
  return std::jthread([&client, node_url, digests](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    const auto is_stopped = [&] { return stop_token.stop_requested(); };
    for (auto interval = kFirstInterval;
         !condition.wait_for(lock, stop_token, interval, is_stopped);
         interval = std::min(2 * interval, kMaxInterval)) {
      // The submission reports an input that has expired.
      std::ignore = client.call_node(node_url, "POST", "/v1/blobs/renew", {{"sha256s", digests}});
    }
  });
}

}  // namespace parareal::cli
