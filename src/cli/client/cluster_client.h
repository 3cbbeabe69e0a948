// Requests to a cluster, with failover between its nodes.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/client/client_config.h"
#include "cli/support/stopwatch.h"
#include "common/digest.h"

namespace parareal::cli {

// Thread-safe. Every request of the API is idempotent, so any of them may be sent again.
class ClusterClient {
 public:
  using Attempt = std::function<Result<void>(const std::string& node_url)>;

  ClusterClient(ClientConfig config, double retry_timeout_s);

  // Calls `attempt` with one node after another, beginning with `preferred_urls`, while it fails
  // with kIo, kUnavailable or kDataLoss. Fails with kUnavailable (or that kDataLoss) when
  // `retry_timeout_s` has passed since the first failure, or sooner if no node ever accepted a
  // connection. Fails with kUnauthenticated once a round has no other answer of a node.
  Result<void> retry_on_nodes(const Attempt& attempt,
                              const std::vector<std::string>& preferred_urls = {});

  double get_retry_timeout_s() const { return retry_timeout_s_; }
  void set_retry_timeout_s(double timeout_s) { retry_timeout_s_ = timeout_s; }
  // Whether any node has accepted a connection so far.
  bool has_connected() const { return has_connected_; }
  // The successful calls of retry_on_nodes so far.
  int64_t get_success_count() const { return success_count_; }

  // The configured nodes, in an order that is random but fixed.
  const std::vector<std::string>& get_node_urls() const { return config_.api_urls; }

  // With failover. A null `body` is not sent, and an empty response gives null.
  Result<nlohmann::json> call(const std::string& method, const std::string& target,
                              const nlohmann::json& body = nullptr);

  // With failover. `owner_target` is the path of a run or data set. The result has the digest.
  Result<std::string> download_blob(const std::string& owner_target, const Digest& digest);

  // One attempt on one node. An HTTP error status becomes the corresponding Error.
  Result<std::string> send_to_node(const std::string& node_url, const HttpRequest& request) const;
  Result<nlohmann::json> call_node(const std::string& node_url, const std::string& method,
                                   const std::string& target,
                                   const nlohmann::json& body = nullptr) const;
  Result<void> upload_blob(const std::string& node_url, const Digest& digest,
                           std::span<const std::byte> bytes) const;
  // As upload_blob, for a file of any size.
  Result<void> upload_file(const std::string& node_url, const Digest& digest,
                           const std::filesystem::path& path) const;

 private:
  // Resumes a large blob where the node's copy ends.
  Result<void> upload_stream(const std::string& node_url, const Digest& digest, int64_t size_bytes,
                             const ChunkReader& read_chunk) const;
  // The nodes in the order in which to try them: those that failed recently come last.
  std::vector<std::string> rank_nodes(const std::vector<std::string>& preferred_urls);
  // Returns whether any node has accepted a connection so far.
  bool record_attempt(const std::string& node_url, const Result<void>& result);

  ClientConfig config_;
  std::atomic<double> retry_timeout_s_;
  std::mutex mutex_;
  std::map<std::string, Stopwatch> time_since_failure_;
  std::atomic<bool> has_connected_ = false;
  std::atomic<int64_t> success_count_ = 0;
};

}  // namespace parareal::cli
