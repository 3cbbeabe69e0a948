#include "api/node_client.h"

#include <cmath>

#include "common/input_parts.h"

namespace parareal::api {

void send_node_request(Backend& backend, const pb::ClientRequest& request,
                       Callback<pb::ClientResponse> callback) {
  backend.send_request(request, [callback = std::move(callback)](pb::ClientResponse response) {
    if (response.error_code() == 0) return callback(std::move(response));
    callback(Error{static_cast<ErrorCode>(response.error_code()), response.error_message()});
  });
}

void get_cluster_status(Backend& backend, Callback<pb::ClusterStatus> callback) {
  pb::ClientRequest request;
  request.mutable_get_cluster();
  send_node_request(backend, request,
                    [callback = std::move(callback)](Result<pb::ClientResponse> response) {
                      if (!response) return callback(response.error());
                      callback(std::move(*response->mutable_cluster()));
                    });
}

void read_upload(Backend& backend, const Digest& digest, size_t max_size_bytes,
                 const std::string& description, const Callback<std::string>& callback) {
  backend.read_blob(digest, max_size_bytes + 1, [=](const Result<BlobContent>& content) {
    if (content && content->size_bytes > max_size_bytes) {
      return callback(make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} bytes",
                                 description, max_size_bytes));
    }
    std::string bytes(content ? content->size_bytes : 0, '\0');
    if (content && content->read_next(std::as_writable_bytes(std::span(bytes))))
      return callback(std::move(bytes));
    callback(make_error(ErrorCode::kInvalidArgument, "{} with sha256={} {}", description,
                        format_hex(digest), kMissingInputDescription));
  });
}

int64_t get_unix_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time).count();
}

int64_t add_seconds(int64_t unix_time_ms, double duration_s) {
  constexpr double kMaxDurationMs = 1e14;
  return unix_time_ms + std::llround(std::fmin(duration_s * 1e3, kMaxDurationMs));
}

}  // namespace parareal::api
