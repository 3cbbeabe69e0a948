#include "daemon/blocking_backend.h"

#include <boost/asio/post.hpp>
#include <future>

#include "api/node_client.h"

namespace parareal {

template <typename Value>
Result<Value> BlockingBackend::wait_for_result(
    std::function<void(api::Backend&, api::Callback<Value>)> start_operation) {
  constexpr std::chrono::milliseconds kPollPeriod{100};
  const auto promise = std::make_shared<std::promise<Result<Value>>>();
  std::future<Result<Value>> future = promise->get_future();
  post_handler(
      std::bind_front(std::move(start_operation), std::ref(backend_),
                      [promise](Result<Value> value) { promise->set_value(std::move(value)); }));
  while (is_connected_) {
    if (future.wait_for(kPollPeriod) == std::future_status::ready) return future.get();
  }
  return Error{ErrorCode::kUnavailable, "the node is stopping"};
}

Result<pb::ClientResponse> BlockingBackend::send_request(const pb::ClientRequest& request) {
  return wait_for_result<pb::ClientResponse>([request](api::Backend& backend, auto callback) {
    api::send_node_request(backend, request, std::move(callback));
  });
}

Result<api::BlobContent> BlockingBackend::open_blob(const std::string& run_id,
                                                    const pb::Blob& blob) {
  pb::ClientRequest request;
  request.mutable_fetch_blob()->set_run_id(run_id);
  request.mutable_fetch_blob()->set_digest(blob.digest());
  RETURN_IF_ERROR(send_request(request));
  auto content = wait_for_result<api::BlobContent>([blob](api::Backend& backend, auto callback) {
    backend.read_blob(blob.digest(), blob.size_bytes(), std::move(callback));
  });
  if (!content) return Error{ErrorCode::kUnavailable, content.error().message};
  return content;
}

Result<std::vector<double>> BlockingBackend::read_array(const std::string& run_id,
                                                        const pb::Blob& blob) {
  const Result<api::BlobContent> content = open_blob(run_id, blob);
  RETURN_IF_ERROR(content);
  std::vector<double> values(blob.size_bytes() / sizeof(double));
  const auto bytes = std::as_writable_bytes(std::span(values));
  if (content->size_bytes == bytes.size() && content->read_next(bytes)) return values;
  return make_error(ErrorCode::kDataLoss, "cannot read blob sha256={}", format_hex(blob.digest()));
}

void BlockingBackend::post_handler(std::function<void()> handler) {
  const std::scoped_lock lock(mutex_);
  if (is_connected_) boost::asio::post(event_loop_, std::move(handler));
}

void BlockingBackend::disconnect() {
  const std::scoped_lock lock(mutex_);
  is_connected_ = false;
}

}  // namespace parareal
