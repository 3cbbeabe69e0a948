#include "cli/client/http_client.h"

#include <curl/curl.h>
#include <pthread.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <memory>

#include "cli/support/interrupt.h"
#include "cli/support/stopwatch.h"

namespace parareal::cli {
namespace {

constexpr long kConnectTimeoutMs = 4000;
constexpr long kProbeTimeoutMs = 3000;
constexpr double kProbeIntervalS = 1;
// Also for a node that answers probes. It takes up to 120 s to validate a job and 30 s to sample
// it.
constexpr double kMaxSilenceS = 120;
constexpr double kMaxSilencePerJobS = 180;
constexpr long kBufferSizeBytes = 512 << 10;
constexpr long kPartialContentStatus = 206;
constexpr size_t kMaxBodySizeBytes = size_t{1} << 30;

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

struct Transfer {
  CURL* handle;
  const std::string& node_url;
  const HttpCredentials& credentials;
  const HttpRequest& request;
  HttpResponse response{};
  int64_t sent_size_bytes = 0;
  int64_t received_size_bytes = 0;
  Result<void> callback_outcome{};
  curl_off_t transferred_size_bytes = 0;
  Stopwatch time_since_progress{};
  Stopwatch time_since_contact{};
  bool has_refused_address = false;
};

CurlHandle create_handle() {
  static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
  CHECK(initialization_code == CURLE_OK, "curl_global_init: {}",
        curl_easy_strerror(initialization_code));
  return {curl_easy_init(), curl_easy_cleanup};
}

// A forked child must neither use nor close its parent's connections.
CURL* get_thread_handle() {
  thread_local CurlHandle handle(nullptr, curl_easy_cleanup);
  [[maybe_unused]] static CURL* volatile parent_handle = nullptr;  // A root for LeakSanitizer.
  static const int error_number = pthread_atfork(nullptr, nullptr, [] {
    if (handle) parent_handle = handle.release();
  });
  CHECK(error_number == 0, "pthread_atfork: {}", std::strerror(error_number));
  if (!handle) handle = create_handle();
  return handle.get();
}

void set_destination(CURL* handle, const std::string& url, const HttpCredentials& credentials) {
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  curl_easy_setopt(handle, CURLOPT_CAINFO, credentials.certificate_file.c_str());
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 0L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
}

size_t discard_body(char* /*bytes*/, size_t /*element_size*/, size_t size, void* /*context*/) {
  return size;
}

bool is_node_responsive(const std::string& node_url, const HttpCredentials& credentials) {
  const CurlHandle handle = create_handle();
  set_destination(handle.get(), node_url + "/v1/health", credentials);
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, kProbeTimeoutMs);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, discard_body);
  return curl_easy_perform(handle.get()) == CURLE_OK;
}

// Returns a value other than `size` to abort the transfer.
size_t store_body(char* bytes, size_t /*element_size*/, size_t size, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &transfer.response.status_code);
  const long status_code = transfer.response.status_code;
  if (!transfer.request.handle_response_chunk || status_code / 100 != 2) {
    if (transfer.response.body.size() + size > kMaxBodySizeBytes) return 0;
    transfer.response.body.append(bytes, size);
    return size;
  }
  // A server may answer a range request with the whole content.
  const int64_t offset_bytes =
      status_code == kPartialContentStatus ? transfer.request.response_offset_bytes : 0;
  transfer.callback_outcome = transfer.request.handle_response_chunk(
      offset_bytes + transfer.received_size_bytes, std::as_bytes(std::span(bytes, size)));
  transfer.received_size_bytes += static_cast<int64_t>(size);
  return transfer.callback_outcome ? size : 0;
}

size_t read_body(char* bytes, size_t /*element_size*/, size_t capacity, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  const size_t size =
      std::min<size_t>(capacity, transfer.request.body_size_bytes - transfer.sent_size_bytes);
  transfer.callback_outcome = transfer.request.read_body(
      transfer.sent_size_bytes, std::as_writable_bytes(std::span(bytes, size)));
  transfer.sent_size_bytes += static_cast<int64_t>(size);
  return transfer.callback_outcome ? size : CURL_READFUNC_ABORT;
}

// libcurl sends the body again if a reused connection turns out to be closed.
int seek_body(void* context, curl_off_t offset_bytes, int /*origin*/) {
  static_cast<Transfer*>(context)->sent_size_bytes = offset_bytes;
  return CURL_SEEKFUNC_OK;
}

void set_body(Transfer& transfer) {
  const HttpRequest& request = transfer.request;
  if (request.read_body) {
    curl_easy_setopt(transfer.handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(transfer.handle, CURLOPT_INFILESIZE_LARGE,
                     curl_off_t{request.body_size_bytes});
    curl_easy_setopt(transfer.handle, CURLOPT_UPLOAD_BUFFERSIZE, kBufferSizeBytes);
    curl_easy_setopt(transfer.handle, CURLOPT_READFUNCTION, read_body);
    curl_easy_setopt(transfer.handle, CURLOPT_READDATA, &transfer);
    curl_easy_setopt(transfer.handle, CURLOPT_SEEKFUNCTION, seek_body);
    curl_easy_setopt(transfer.handle, CURLOPT_SEEKDATA, &transfer);
  } else if (request.method == "POST" || request.method == "PUT" || request.method == "PATCH") {
    const void* body = request.body.empty() ? static_cast<const void*>("") : request.body.data();
    curl_easy_setopt(transfer.handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(request.body.size()));
    curl_easy_setopt(transfer.handle, CURLOPT_POSTFIELDS, body);
  }
}

// libcurl calls this at least once a second. Returns nonzero to abort the transfer.
int check_progress(void* context, curl_off_t /*download_size*/, curl_off_t downloaded_size,
                   curl_off_t /*upload_size*/, curl_off_t uploaded_size) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (!check_interrupt()) return 1;
  if (downloaded_size + uploaded_size != transfer.transferred_size_bytes) {
    transfer.transferred_size_bytes = downloaded_size + uploaded_size;
    transfer.time_since_progress = transfer.time_since_contact = {};
  }
  if (transfer.time_since_contact.get_elapsed_s() < kProbeIntervalS) return 0;
  if (transfer.time_since_progress.get_elapsed_s() >
      kMaxSilenceS + kMaxSilencePerJobS * transfer.request.job_count)
    return 1;
  if (!is_node_responsive(transfer.node_url, transfer.credentials)) return 1;
  transfer.time_since_contact = {};
  return 0;
}

// Checks the address to which libcurl connects, however the URL spells it.
curl_socket_t open_loopback_socket(void* context, curlsocktype /*purpose*/,
                                   curl_sockaddr* address) {
  boost::asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), &address->addr,
              std::min<size_t>(address->addrlen, endpoint.capacity()));
  // Linux connects to this host for an unspecified address.
  if (endpoint.address().is_loopback() || endpoint.address().is_unspecified())
    return socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  static_cast<Transfer*>(context)->has_refused_address = true;
  return CURL_SOCKET_BAD;
}

HeaderList make_headers(const HttpCredentials& credentials, const HttpRequest& request) {
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");
  headers = curl_slist_append(headers, ("Authorization: Bearer " + credentials.token).c_str());
  headers = curl_slist_append(headers, ("Content-Type: " + request.content_type).c_str());
  // A submission uploads an input again if the node has released it.
  headers = curl_slist_append(headers, "Parareal-Releasable: 1");
  if (credentials.cluster_id != 0) {
    headers = curl_slist_append(
        headers, ("Parareal-Cluster-Id: " + format_cluster_id(credentials.cluster_id)).c_str());
  }
  if (request.response_offset_bytes > 0) {
    headers = curl_slist_append(
        headers, fmt::format("Range: bytes={}-", request.response_offset_bytes).c_str());
  }
  return {headers, curl_slist_free_all};
}

Error describe_failure(CURLcode code, const std::string& node_url, std::string_view detail) {
  switch (code) {
    case CURLE_COULDNT_CONNECT:
    case CURLE_COULDNT_RESOLVE_HOST:
      return make_error(ErrorCode::kIo, "{}: {}", node_url, curl_easy_strerror(code));
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
      return make_error(ErrorCode::kUnauthenticated,
                        "{} does not present the certificate in certificate_file: {}", node_url,
                        detail);
    case CURLE_ABORTED_BY_CALLBACK:
      return make_error(ErrorCode::kUnavailable, "{} does not respond", node_url);
    default:
      return make_error(ErrorCode::kUnavailable, "{}: {}", node_url,
                        detail.empty() ? curl_easy_strerror(code) : detail);
  }
}

}  // namespace

Result<HttpResponse> send_http_request(const std::string& node_url,
                                       const HttpCredentials& credentials,
                                       const HttpRequest& request) {
  CURL* handle = get_thread_handle();
  Transfer transfer{handle, node_url, credentials, request};
  const HeaderList headers = make_headers(credentials, request);
  std::array<char, CURL_ERROR_SIZE> error_detail{};

  set_destination(handle, node_url + request.target, credentials);
  if (!node_url.starts_with("https://")) {
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_loopback_socket);
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, &transfer);
  }
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  set_body(transfer);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferSizeBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, store_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_detail.data());
  const CURLcode code = curl_easy_perform(handle);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer.response.status_code);
  curl_off_t connect_time_us = 0;
  curl_easy_getinfo(handle, CURLINFO_CONNECT_TIME_T, &connect_time_us);
  long request_size_bytes = 0;  // A reused connection has no connect time.
  curl_easy_getinfo(handle, CURLINFO_REQUEST_SIZE, &request_size_bytes);
  curl_easy_reset(handle);  // Drops the pointers into this frame and keeps the connections.

  RETURN_IF_ERROR(transfer.callback_outcome);
  if (code != CURLE_OK && transfer.has_refused_address) {
    return make_error(ErrorCode::kUnauthenticated,
                      "api_url={} would send the token unencrypted; expected https:// or loopback",
                      node_url);
  }
  if ((code == CURLE_OPERATION_TIMEDOUT || code == CURLE_ABORTED_BY_CALLBACK) &&
      connect_time_us == 0 && request_size_bytes == 0) {
    return make_error(ErrorCode::kIo, "{} accepts no connection", node_url);
  }
  if (code != CURLE_OK) return describe_failure(code, node_url, error_detail.data());
  return std::move(transfer.response);
}

std::string escape_url_component(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

}  // namespace parareal::cli
