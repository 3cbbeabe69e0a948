#include "cli/jobs/upload_renewer.h"

#include <condition_variable>

namespace parareal::cli {
namespace {

// The interval doubles up to a tenth of the time for which a node keeps an upload.
constexpr std::chrono::seconds kFirstInterval{2};
constexpr std::chrono::seconds kMaxInterval{60};

}  // namespace

Result<std::set<std::string>> renew_uploads(const ClusterClient& client,
                                            const std::string& node_url,
                                            const std::vector<std::string>& digests,
                                            bool searches_cluster) {
  const Result<nlohmann::json> response = client.call_node(
      node_url, "POST", "/v1/blobs/renew", {{"sha256s", digests}, {"search", searches_cluster}});
  RETURN_IF_ERROR(response);
  if (response->contains("missing")) return response->at("missing").get<std::set<std::string>>();
  return make_error(ErrorCode::kUnavailable, "the response of {} lists no missing blobs", node_url);
}

std::jthread start_upload_renewal(const ClusterClient& client, const std::string& node_url,
                                  const std::vector<std::string>& digests) {
  if (digests.size() < 2) return {};
  return std::jthread([&client, node_url, digests](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    const auto is_stopped = [&] { return stop_token.stop_requested(); };
    for (auto interval = kFirstInterval;
         !condition.wait_for(lock, stop_token, interval, is_stopped);
         interval = std::min(2 * interval, kMaxInterval)) {
      // The submission reports a blob that has expired.
      std::ignore = renew_uploads(client, node_url, digests);
    }
  });
}

}  // namespace parareal::cli
