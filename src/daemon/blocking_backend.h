// Blocking access to the node, for threads other than the event loop's.
#pragma once

#include <boost/asio/io_context.hpp>
#include <mutex>

#include "api/backend.h"

namespace parareal {

// Thread-safe.
class BlockingBackend {
 public:
  BlockingBackend(boost::asio::io_context& event_loop, api::Backend& backend)
      : event_loop_(event_loop), backend_(backend) {}

  Result<pb::ClientResponse> send_request(const pb::ClientRequest& request);
  // Copies a blob of the run to this node if necessary, and opens it for verified reads.
  Result<api::BlobContent> open_blob(const std::string& run_id, const pb::Blob& blob);
  // As open_blob, and returns all values.
  Result<std::vector<double>> read_array(const std::string& run_id, const pb::Blob& blob);
  // Runs `handler` on the event loop, unless this is disconnected.
  void post_handler(std::function<void()> handler);

  // Fails the present and all later calls. The loop and the backend may then be destroyed.
  void disconnect();

 private:
  template <typename Value>
  Result<Value> wait_for_result(
      std::function<void(api::Backend&, api::Callback<Value>)> start_operation);

  boost::asio::io_context& event_loop_;
  api::Backend& backend_;
  std::mutex mutex_;
  std::atomic<bool> is_connected_ = true;
};

}  // namespace parareal
