#include "transport/connection.h"

#include <netinet/tcp.h>

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <vector>

namespace parareal {
namespace {

using asio::ip::tcp;

void set_tcp_option(tcp::socket& socket, int option, int value) {
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof(value)) != 0) {
    throw boost::system::system_error(errno, boost::system::system_category());
  }
}

void configure_socket(const LinkContext& context, tcp::socket& socket) {
  set_tcp_option(socket, TCP_NODELAY, 1);
  set_tcp_option(socket, TCP_USER_TIMEOUT, static_cast<int>(context.options.link_timeout.count()));
  // Keepalive is enabled only while a transfer waits for its reply.
  set_tcp_option(socket, TCP_KEEPIDLE, 1);
  set_tcp_option(socket, TCP_KEEPINTVL, 1);
}

asio::awaitable<std::vector<tcp::endpoint>> resolve_address(Address address) {
  std::vector<tcp::endpoint> endpoints;
  boost::system::error_code error;
  // The resolver starts a thread, which a numeric address does not need.
  if (const auto ip_address = asio::ip::make_address(address.host, error); !error) {
    endpoints.emplace_back(ip_address, address.port);
    co_return endpoints;
  }
  tcp::resolver resolver(co_await asio::this_coro::executor);
  const std::string port = std::to_string(address.port);
  const auto results = co_await resolver.async_resolve(address.host, port, asio::use_awaitable);
  endpoints.assign(results.begin(), results.end());
  co_return endpoints;
}

asio::awaitable<void> start_tls(LinkContext& context, TlsStream& stream, TlsStream::Role role) {
  configure_socket(context, stream.get_socket());
  stream.set_idle_timeout(context.options.handshake_timeout);
  co_await stream.perform_handshake(role);
}

}  // namespace

asio::awaitable<std::shared_ptr<TlsStream>> connect_socket(const TlsContext& tls_context,
                                                           Address address,
                                                           std::chrono::milliseconds timeout) {
  const auto executor = co_await asio::this_coro::executor;
  const auto endpoints = co_await resolve_address(address);
  boost::system::error_code error = asio::error::host_not_found;
  for (const tcp::endpoint& endpoint : endpoints) {
    tcp::socket socket(executor);
    if (socket.open(endpoint.protocol(), error)) continue;
    // Otherwise the ephemeral port could keep a restarting node on this host from listening.
    socket.set_option(tcp::socket::reuse_address(true));
    auto stream = std::make_shared<TlsStream>(std::move(socket), tls_context.create_session());
    stream->set_idle_timeout(timeout);
    co_await stream->get_socket().async_connect(endpoint,
                                                asio::redirect_error(asio::use_awaitable, error));
    if (!error) co_return stream;
  }
  throw boost::system::system_error(error);
}

asio::awaitable<std::shared_ptr<TlsStream>> connect_to_peer(LinkContext& context,
                                                            std::string address, Channel channel) {
  const Address parsed_address = get_or_throw(parse_address(address));
  const auto stream = co_await connect_socket(context.tls_context, parsed_address,
                                              context.options.link_timeout / 2);
  co_await start_tls(context, *stream, TlsStream::Role::kClient);
  std::string frame;
  append_frame(format_hello({channel, context.options.advertised_address}), frame);
  stream->append_output(frame);
  start_idle_timeout(context, *stream);
  ++context.statistics.opened_connection_total;
  co_return stream;
}

asio::awaitable<Hello> authenticate_peer(LinkContext& context, std::shared_ptr<TlsStream> stream) {
  co_await start_tls(context, *stream, TlsStream::Role::kServer);
  const std::string payload = co_await stream->read_frame(kMaxHelloSizeBytes);
  co_return get_or_throw(parse_hello(payload));
}

void start_idle_timeout(const LinkContext& context, TlsStream& stream) {
  stream.set_idle_timeout(context.options.idle_timeout + context.options.link_timeout);
}

void report_connection_failure(LinkContext& context, std::string_view address,
                               const std::runtime_error& exception) {
  const bool is_peer_error = dynamic_cast<const PeerError*>(&exception) != nullptr;
  if (is_peer_error) ++context.statistics.rejected_peer_total;
  context.handlers.write_log(
      is_peer_error ? LogLevel::kWarning : LogLevel::kDebug,
      fmt::format("the connection with {} ended: {}", address, exception.what()));
}

}  // namespace parareal
