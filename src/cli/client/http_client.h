// Blocking HTTP(S) requests to one node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "common/cluster_id.h"
#include "common/result.h"

namespace parareal::cli {

struct HttpCredentials {
  std::string token;
  // The only certificate that is trusted. Host names are not checked. May be empty for plain HTTP.
  std::filesystem::path certificate_file;
  ClusterId cluster_id = 0;  // Unless it is 0, the nodes of other clusters answer 503.
};

// Gets the bytes that begin at `offset_bytes` of a stream.
using ChunkHandler =
    std::function<Result<void>(int64_t offset_bytes, std::span<const std::byte> bytes)>;

// Fills `bytes` from `offset_bytes` of a stream.
using ChunkReader = std::function<Result<void>(int64_t offset_bytes, std::span<std::byte> bytes)>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path and query, already escaped.
  std::span<const std::byte> body{};
  std::string content_type = "application/json";
  // If set, it replaces `body`, with `body_size_bytes`. Its error ends the request and is returned.
  ChunkReader read_body{};
  int64_t body_size_bytes = 0;
  // If set, it gets the body of a successful response. Its error ends the request and is returned.
  ChunkHandler handle_response_chunk{};
  int64_t response_offset_bytes = 0;  // Asks for the range from here to the end.
  size_t job_count = 0;               // The node validates these before it answers.
};

struct HttpResponse {
  long status_code = 0;
  std::string body;
};

// Thread-safe; each thread reuses its connections. While a node is silent its health endpoint is
// probed, so that a paused node fails within seconds and a slow answer or long poll does not.
// Fails with kIo if there is no connection, and with kUnavailable if there is no complete response.
// The messages of these errors start with `node_url`.
Result<HttpResponse> send_http_request(const std::string& node_url,
                                       const HttpCredentials& credentials,
                                       const HttpRequest& request);

// Percent-encodes `text` for use as one path segment or query value.
std::string escape_url_component(const std::string& text);

}  // namespace parareal::cli
