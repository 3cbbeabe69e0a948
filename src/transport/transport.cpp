#include "transport/transport.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <map>

#include "transport/blob_receiver.h"
#include "transport/blob_sender.h"
#include "transport/bulk_probe.h"
#include "transport/gang_connection.h"
#include "transport/local_gang_connection.h"
#include "transport/message_links.h"
#include "transport/settings_channel.h"

namespace parareal {
namespace {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

class TlsTransport final : public Transport {
 public:
  TlsTransport(tcp::acceptor acceptor, asio::io_context& transfer_loop, LinkContext& context)
      : acceptor_(std::move(acceptor)),
        transfer_loop_(transfer_loop),
        context_(context),
        message_links_(acceptor_.get_executor(), context),
        blob_sender_(transfer_loop.get_executor(), context) {
    asio::co_spawn(acceptor_.get_executor(), accept_connections(), propagate_exception);
    if (context.options.has_shared_memory_links) start_local_gang_listener();
  }

  uint16_t get_port() const override { return acceptor_.local_endpoint().port(); }

  std::optional<double> measure_round_trip_s() const override {
    return message_links_.measure_round_trip_s();
  }

  void send_message(const std::string& address, std::string_view message) override {
    message_links_.send_message(address, message);
  }

  void send_bulk_probe(const std::string& address, std::string message) override {
    asio::co_spawn(acceptor_.get_executor(),
                   write_bulk_probe(context_, address, std::move(message)), propagate_exception);
  }

  void send_blob(const std::string& address, BlobHandle blob) override {
    asio::post(transfer_loop_,
               [this, address, blob = std::move(blob)] { blob_sender_.send_blob(address, blob); });
  }

  void connect_to_member(const std::string& address, uint64_t member_id,
                         SocketHandler handle_socket) override {
    asio::co_spawn(acceptor_.get_executor(),
                   deliver_gang_connection(address, member_id, std::move(handle_socket)),
                   propagate_exception);
  }

 private:
  void start_local_gang_listener() {
    auto listener = open_local_gang_listener(context_.options.advertised_address);
    if (!listener) {
      return context_.handlers.write_log(
          LogLevel::kWarning, "gang links to this node use TCP: " + listener.error().message);
    }
    asio::co_spawn(acceptor_.get_executor(),
                   accept_local_gang_connections(context_, *std::move(listener)),
                   propagate_exception);
  }

  asio::awaitable<void> deliver_gang_connection(std::string address, uint64_t member_id,
                                                SocketHandler handle_socket) {
    if (context_.options.has_shared_memory_links) {
      auto socket = co_await open_local_gang_connection(context_, address, member_id);
      if (socket) co_return handle_socket(*std::move(socket));
    }
    try {
      FileDescriptor socket = co_await open_gang_connection(context_, address, member_id);
      handle_socket(std::move(socket));
    } catch (const std::runtime_error& exception) {
      handle_socket(make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", address,
                               exception.what()));
    }
  }

  asio::awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(acceptor_.get_executor());
    while (true) {
      boost::system::error_code error;
      tcp::endpoint endpoint;
      tcp::socket socket = co_await acceptor_.async_accept(
          endpoint, asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        const std::string origin =
            format_address({endpoint.address().to_string(), endpoint.port()});
        asio::co_spawn(acceptor_.get_executor(), admit_connection(std::move(socket), origin),
                       propagate_exception);
      } else {
        context_.handlers.write_log(LogLevel::kWarning, "cannot accept a peer: " + error.message());
        retry_timer.expires_after(kAcceptRetryInterval);
        co_await retry_timer.async_wait(asio::use_awaitable);
      }
    }
  }

  asio::awaitable<void> admit_connection(tcp::socket socket, std::string origin) {
    if (unauthenticated_streams_.size() >= context_.options.max_handshake_count) {
      unauthenticated_streams_.extract(unauthenticated_streams_.begin()).mapped()->close();
    }
    const auto stream =
        std::make_shared<TlsStream>(std::move(socket), context_.tls_context.create_session());
    const uint64_t connection_index = accepted_count_++;
    unauthenticated_streams_.emplace(connection_index, stream);
    try {
      const bool is_routed = co_await route_gang_connection(context_, stream);
      if (!is_routed) {
        const Hello hello = co_await authenticate_peer(context_, stream);
        dispatch_connection(hello, stream);
      }
    } catch (const std::runtime_error& exception) {
      report_connection_failure(context_, origin, exception);
    }
    unauthenticated_streams_.erase(connection_index);
  }

  void dispatch_connection(const Hello& hello, const std::shared_ptr<TlsStream>& stream) {
    if (hello.channel == Channel::kMessages) {
      start_idle_timeout(context_, *stream);
      message_links_.add_connection(hello.sender_address, stream);
    } else if (hello.channel == Channel::kProbe) {
      asio::co_spawn(acceptor_.get_executor(),
                     read_bulk_probe(context_, hello.sender_address, stream), propagate_exception);
    } else if (hello.channel == Channel::kSettings) {
      asio::co_spawn(acceptor_.get_executor(),
                     write_settings(context_, hello.sender_address, stream), propagate_exception);
    } else {
      auto moved_stream = stream->move_to(transfer_loop_.get_executor());
      asio::co_spawn(transfer_loop_,
                     receive_blobs(context_, hello.sender_address, std::move(moved_stream)),
                     propagate_exception);
    }
  }

  tcp::acceptor acceptor_;
  asio::io_context& transfer_loop_;
  LinkContext& context_;
  MessageLinks message_links_;
  BlobSender blob_sender_;
  uint64_t accepted_count_ = 0;
  std::map<uint64_t, std::shared_ptr<TlsStream>> unauthenticated_streams_;  // Oldest first.
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(asio::io_context& event_loop,
                                                     asio::io_context& transfer_loop,
                                                     const Address& listen_address,
                                                     LinkContext& context) try {
  const auto endpoints = tcp::resolver(event_loop)
                             .resolve(listen_address.host, std::to_string(listen_address.port),
                                      tcp::resolver::passive);
  tcp::acceptor acceptor(event_loop, endpoints.begin()->endpoint(), /*reuse_addr=*/true);
  return {std::make_unique<TlsTransport>(std::move(acceptor), transfer_loop, context)};
} catch (const boost::system::system_error& exception) {
  return make_error(ErrorCode::kUnavailable, "cannot listen on listen_address={}: {}",
                    format_address(listen_address), exception.code().message());
}

}  // namespace parareal
