#include "cli/client/cluster_client.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <set>

#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "common/file.h"
#include "common/large_blob.h"
#include "protocol/requests/pending_blob.h"

namespace parareal::cli {
namespace {

using namespace std::chrono_literals;

constexpr double kFailureMemoryS = 30;
constexpr double kFirstConnectionTimeoutS = 1;
constexpr int kAttemptCountBeforeBackoff = 3;
constexpr size_t kMaxRefusingNodeCount = 8;
constexpr auto kBackoff = 200ms;
constexpr double kFirstRetryNoteDelayS = 10;
constexpr double kRetryNoteIntervalS = 60;
constexpr double kRecomputationTimeoutS = 86'400;

ErrorCode get_error_code(long status_code) {
  switch (status_code) {
    case 401:
      return ErrorCode::kUnauthenticated;
    case 403:
      return ErrorCode::kPermissionDenied;
    case 404:
      return ErrorCode::kNotFound;
    case 409:
      return ErrorCode::kConflict;
    case 413:
    case 429:
    case 507:
      return ErrorCode::kResourceExhausted;
    default:
      return status_code >= 500 ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument;
  }
}

Error parse_error_response(const HttpResponse& response) {
  const nlohmann::json document = nlohmann::json::parse(response.body, nullptr, false);
  const nlohmann::json::json_pointer message("/error/message");
  if (document.contains(message) && document.at(message).is_string()) {
    return {get_error_code(response.status_code), document.at(message).get<std::string>()};
  }
  // Not a node's response: the port may belong to another server now.
  return make_error(ErrorCode::kUnavailable, "unexpected response with HTTP status {}",
                    response.status_code);
}

bool is_retryable(const Result<void>& result) {
  if (result) return false;
  const ErrorCode code = result.error().code;
  return code == ErrorCode::kIo || code == ErrorCode::kUnavailable || code == ErrorCode::kDataLoss;
}

bool is_unauthenticated(const Result<void>& result) {
  return !result && result.error().code == ErrorCode::kUnauthenticated;
}

Error describe_exhaustion(const Error& last_error, double elapsed_s) {
  if (last_error.code == ErrorCode::kDataLoss) return last_error;
  return make_error(ErrorCode::kUnavailable, "the cluster is unreachable after {:.0f} s: {}",
                    elapsed_s, last_error.message);
}

// The requests of all threads share one note per interval.
void print_retry_cause(const Error& error, double elapsed_s) {
  static std::mutex mutex;
  static std::optional<Stopwatch> time_since_note;
  if (elapsed_s < kFirstRetryNoteDelayS) return;
  const std::lock_guard lock(mutex);
  if (time_since_note && time_since_note->get_elapsed_s() < kRetryNoteIntervalS) return;
  time_since_note.emplace();
  print_note(fmt::format("retrying after {:.0f} s: {}", elapsed_s, error.message));
}

}  // namespace

ClusterClient::ClusterClient(ClientConfig config, double retry_timeout_s)
    : config_(std::move(config)), retry_timeout_s_(retry_timeout_s) {
  std::ranges::shuffle(config_.api_urls, std::mt19937(std::random_device()()));
}

Result<void> ClusterClient::retry_on_nodes(const Attempt& attempt,
                                           const std::vector<std::string>& preferred_urls) {
  std::optional<Stopwatch> time_since_first_failure;
  std::optional<Error> error;
  std::optional<Stopwatch> recomputation_time;
  int connected_attempt_count = 0;
  size_t attempt_count = 0;
  while (true) {
    bool has_connected = false;
    bool has_node_answered = false;
    std::set<std::string> refusing_urls;
    Result<void> refusal;
    for (const std::string& node_url : rank_nodes(preferred_urls)) {
      Result<void> result = attempt(node_url);
      RETURN_IF_ERROR(check_interrupt());
      has_connected = record_attempt(node_url, result);
      // The address may belong to a host of another cluster now.
      if (is_unauthenticated(result)) {
        refusal = result;
        refusing_urls.insert(node_url);
        if (refusing_urls.size() == kMaxRefusingNodeCount && !has_node_answered) return refusal;
        continue;
      }
      if (!is_retryable(result)) return result;
      has_node_answered |= !result.error().message.starts_with(node_url);  // See send_http_request.

      // A node's answer says more than a refused connection.
      const bool is_connected = result.error().code != ErrorCode::kIo;
      if (is_connected || connected_attempt_count == 0) error = result.error();
      const bool is_recomputing = result.error().message.ends_with(kPendingBlobDescription);
      if (is_recomputing && !recomputation_time) {
        recomputation_time.emplace();
        print_note("waiting: " + error->message);
      }
      if (is_recomputing || !time_since_first_failure) time_since_first_failure.emplace();
      const double elapsed_s =
          (is_recomputing ? recomputation_time : time_since_first_failure)->get_elapsed_s();
      // A refused connection fails over even if `retry_timeout_s_` is 0.
      const bool has_untried_node =
          ++attempt_count < preferred_urls.size() + config_.api_urls.size();
      if (!is_connected && has_untried_node && elapsed_s < kFirstConnectionTimeoutS) continue;
      if (elapsed_s > (is_recomputing ? kRecomputationTimeoutS : get_retry_timeout_s())) {
        return describe_exhaustion(*error, elapsed_s);
      }
      if (!is_recomputing) print_retry_cause(*error, elapsed_s);
      if (is_connected && ++connected_attempt_count >= kAttemptCountBeforeBackoff) {
        RETURN_IF_ERROR(sleep_interruptibly(kBackoff));
      }
    }
    if (!refusal && !has_node_answered) return refusal;
    const double elapsed_s = time_since_first_failure->get_elapsed_s();
    if (!has_connected && elapsed_s > kFirstConnectionTimeoutS) {
      return describe_exhaustion(*error, elapsed_s);
    }
    RETURN_IF_ERROR(sleep_interruptibly(kBackoff));
  }
}

Result<nlohmann::json> ClusterClient::call(const std::string& method, const std::string& target,
                                           const nlohmann::json& body) {
  nlohmann::json document;
  RETURN_IF_ERROR(retry_on_nodes([&](const std::string& node_url) -> Result<void> {
    Result<nlohmann::json> response = call_node(node_url, method, target, body);
    RETURN_IF_ERROR(response);
    document = *std::move(response);
    return {};
  }));
  return document;
}

Result<std::string> ClusterClient::download_blob(const std::string& owner_target,
                                                 const Digest& digest) {
  const HttpRequest request{.target = owner_target + "/blobs/" + format_hex(digest)};
  Result<std::string> bytes = std::string();
  RETURN_IF_ERROR(retry_on_nodes([&](const std::string& node_url) -> Result<void> {
    bytes = send_to_node(node_url, request);
    RETURN_IF_ERROR(bytes);
    if (compute_digest(*bytes) == digest) return {};
    return make_error(ErrorCode::kDataLoss, "the bytes of {}{} have another digest", node_url,
                      request.target);
  }));
  return bytes;
}

Result<void> ClusterClient::upload_blob(const std::string& node_url, const Digest& digest,
                                        std::span<const std::byte> bytes) const {
  return upload_stream(node_url, digest, std::ssize(bytes),
                       [bytes](int64_t offset_bytes, std::span<std::byte> chunk) {
                         std::copy_n(bytes.data() + offset_bytes, chunk.size(), chunk.data());
                         return Result<void>();
                       });
}

Result<void> ClusterClient::upload_file(const std::string& node_url, const Digest& digest,
                                        const std::filesystem::path& path) const {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  const auto read_chunk = [&](int64_t offset_bytes, std::span<std::byte> bytes) -> Result<void> {
    if (lseek(file->get(), offset_bytes, SEEK_SET) >= 0 && read_exactly(file->get(), bytes))
      return {};
    // Another node would not help, so the code is not kIo.
    return Error{ErrorCode::kInvalidArgument, make_errno_error("read", path).message};
  };
  return upload_stream(node_url, digest, lseek(file->get(), 0, SEEK_END), read_chunk);
}

Result<void> ClusterClient::upload_stream(const std::string& node_url, const Digest& digest,
                                          int64_t size_bytes, const ChunkReader& read_chunk) const {
  const std::string target = "/v1/blobs/" + format_hex(digest);
  Result<void> outcome;
  // Each attempt after the first requires that the node has received more.
  for (int64_t previous_offset_bytes = -1;;) {
    int64_t offset_bytes = 0;
    if (is_large_blob(size_bytes)) {
      const Result<nlohmann::json> status = call_node(node_url, "GET", target + "/upload");
      RETURN_IF_ERROR(status);
      offset_bytes =
          std::clamp<int64_t>(status->value("received_size_bytes", int64_t{0}), 0, size_bytes);
    }
    if (offset_bytes <= std::exchange(previous_offset_bytes, offset_bytes)) return outcome;
    const auto read_body = [&](int64_t body_offset_bytes, std::span<std::byte> bytes) {
      return read_chunk(offset_bytes + body_offset_bytes, bytes);
    };
    const Result<std::string> response = send_to_node(
        node_url,
        {.method = "PUT",
         .target =
             offset_bytes == 0 ? target : fmt::format("{}?offset_bytes={}", target, offset_bytes),
         .content_type = "application/octet-stream",
         .read_body = read_body,
         .body_size_bytes = size_bytes - offset_bytes});
    if (response) return {};
    outcome = response.error();
    // The node has dropped the bytes that it reported.
    if (response.error().code == ErrorCode::kConflict)
      return Error{ErrorCode::kUnavailable, response.error().message};
    if (!is_retryable(outcome)) return outcome;
  }
}

Result<std::string> ClusterClient::send_to_node(const std::string& node_url,
                                                const HttpRequest& request) const {
  Result<HttpResponse> response = send_http_request(node_url, config_.credentials, request);
  RETURN_IF_ERROR(response);
  if (response->status_code / 100 != 2) return parse_error_response(*response);
  return std::move(response->body);
}

Result<nlohmann::json> ClusterClient::call_node(const std::string& node_url,
                                                const std::string& method,
                                                const std::string& target,
                                                const nlohmann::json& body) const {
  const std::string body_text = body.is_null() ? "" : body.dump();
  const Result<std::string> text = send_to_node(
      node_url, {.method = method,
                 .target = target,
                 .body = std::as_bytes(std::span(body_text)),
                 .job_count = body.contains("jobs") ? body["jobs"].size() : body.count("job")});
  RETURN_IF_ERROR(text);
  if (text->empty()) return nlohmann::json();
  nlohmann::json document = nlohmann::json::parse(*text, nullptr, false);
  if (document.is_discarded()) {
    return make_error(ErrorCode::kUnavailable, "the response of {} is not JSON", node_url);
  }
  return document;
}

std::vector<std::string> ClusterClient::rank_nodes(const std::vector<std::string>& preferred_urls) {
  std::vector<std::string> urls = preferred_urls;
  urls.insert(urls.end(), config_.api_urls.begin(), config_.api_urls.end());
  const std::lock_guard lock(mutex_);
  std::erase_if(time_since_failure_,
                [](const auto& entry) { return entry.second.get_elapsed_s() > kFailureMemoryS; });
  std::ranges::stable_partition(
      urls, [&](const std::string& url) { return !time_since_failure_.contains(url); });
  return urls;
}

bool ClusterClient::record_attempt(const std::string& node_url, const Result<void>& result) {
  const std::lock_guard lock(mutex_);
  if (is_retryable(result) || is_unauthenticated(result)) {
    time_since_failure_[node_url] = {};
  } else {
    time_since_failure_.erase(node_url);
  }
  if (result) ++success_count_;
  has_connected_ = has_connected_ || result || result.error().code != ErrorCode::kIo;
  return has_connected_;
}

}  // namespace parareal::cli
