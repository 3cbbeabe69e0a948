// The HTTP server of one node. docs/openapi.yaml describes its requests.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "api/backend.h"
#include "common/cluster_id.h"
#include "common/result.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace parareal::api {

// Fails if a request that names this cluster must not be served.
using ClusterIdCheck = std::function<Result<void>(ClusterId)>;

struct ServerConfig {
  std::string node_name;
  // A numeric IPv4 or IPv6 address. A loopback address serves HTTP, and any other HTTPS.
  std::string listen_host = "127.0.0.1";
  uint16_t listen_port = 0;  // 0 selects a free port.
  std::string token;
  // PEM files, read only for HTTPS.
  std::string certificate_file;
  std::string key_file;
  bool requires_tls = false;  // Serves HTTPS on a loopback address too.
  ClusterIdCheck check_cluster_id = {};
};

class Server {
 public:
  // Listens at once, and serves while `io_context` runs, which it must do on one thread. `backend`
  // is first called from that thread. Destroy the Server after `io_context` has stopped for good.
  static Result<std::unique_ptr<Server>> start(boost::asio::io_context& io_context,
                                               const ServerConfig& config, Backend& backend);
  virtual ~Server() = default;

  // Replaces the token, and reads the certificate and its key again. Call it on that thread.
  virtual Result<void> reload_credentials(const std::string& token) = 0;
  virtual uint16_t get_port() const = 0;
  virtual bool uses_tls() const = 0;
};

}  // namespace parareal::api
