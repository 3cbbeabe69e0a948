#include "api/server.h"

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "api/connection.h"
#include "api/limits.h"

namespace parareal::api {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// After a failed accept, such as for lack of file descriptors.
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

Scheduler make_scheduler(asio::io_context& io_context) {
  return [&io_context](std::chrono::milliseconds delay, std::function<void()> function) {
    const auto timer = std::make_shared<asio::steady_timer>(io_context, delay);
    timer->async_wait([timer, function = std::move(function)](const error_code&) { function(); });
  };
}

asio::ssl::context make_tls_context(const ServerConfig& config) {
  asio::ssl::context context(asio::ssl::context::tlsv13_server);
  // During a rotation the file holds several certificates, and the first one is this node's.
  context.use_certificate_file(config.certificate_file, asio::ssl::context::pem);
  context.use_private_key_file(config.key_file, asio::ssl::context::pem);
  // AES-128 is the cheapest suite per byte on processors with AES instructions.
  SSL_CTX_set_ciphersuites(context.native_handle(),
                           "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  return context;
}

// Keeps a socket out of the worker processes, which would otherwise hold it open.
void set_close_on_exec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

class ListeningServer final : public Server {
 public:
  // Throws boost::system::system_error.
  ListeningServer(asio::io_context& io_context, const ServerConfig& config, Backend& backend)
      : config_(config),
        state_(new ServerState{{config.node_name, backend, make_scheduler(io_context)},
                               Router(config.token, backend, config.check_cluster_id),
                               std::nullopt}),
        acceptor_(io_context, {asio::ip::make_address(config.listen_host), config.listen_port}) {
    set_close_on_exec(acceptor_.native_handle());
    if (config.requires_tls || !acceptor_.local_endpoint().address().is_loopback()) {
      state_->tls_context = make_tls_context(config);
    }
    accept_connection();
  }

  Result<void> reload_credentials(const std::string& token) override {
    state_->router.set_cluster_token(token);
    try {
      // An open connection keeps a reference to its SSL_CTX.
      if (uses_tls()) state_->tls_context = make_tls_context(config_);
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kInvalidArgument, "certificate_file={} is unusable: {}",
                        config_.certificate_file, error.what());
    }
    return {};
  }
  uint16_t get_port() const override { return acceptor_.local_endpoint().port(); }
  bool uses_tls() const override { return state_->tls_context.has_value(); }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (error)
        return state_->service.schedule(kAcceptRetryDelay, [this] { accept_connection(); });
      set_close_on_exec(socket.native_handle());
      socket.set_option(tcp::no_delay(true), error);  // NOLINT(bugprone-unused-return-value)
      if (!error && state_->service.statistics.connection_count <
                        kMaxConnectionCount + kMaxRefusedConnectionCount) {
        start_connection(std::move(socket), state_);
      }
      accept_connection();
    });
  }

  const ServerConfig config_;
  std::shared_ptr<ServerState> state_;
  tcp::acceptor acceptor_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(asio::io_context& io_context,
                                              const ServerConfig& config, Backend& backend) {
  if (config.token.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the API token is empty");
  }
  try {
    return std::unique_ptr<Server>(std::make_unique<ListeningServer>(io_context, config, backend));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot serve the API on host={} port={}: {}",
                      config.listen_host, config.listen_port, error.what());
  }
}

}  // namespace parareal::api
