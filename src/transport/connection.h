// Opening authenticated connections, from either side.
#pragma once

#include <exception>
#include <memory>
#include <string>

#include "transport/frame.h"
#include "transport/link_context.h"
#include "transport/tls_stream.h"

namespace parareal {

// Connects without starting TLS.
asio::awaitable<std::shared_ptr<TlsStream>> connect_socket(const TlsContext& tls_context,
                                                           Address address,
                                                           std::chrono::milliseconds timeout);

// Connects, authenticates the peer and queues the hello for the next flush.
asio::awaitable<std::shared_ptr<TlsStream>> connect_to_peer(LinkContext& context,
                                                            std::string address, Channel channel);

// Authenticates the peer of an accepted socket and returns its hello.
asio::awaitable<Hello> authenticate_peer(LinkContext& context, std::shared_ptr<TlsStream> stream);

// Replaces the handshake timeout by the idle timeout and a grace period, in which the peer has
// stopped sending on the connection.
void start_idle_timeout(const LinkContext& context, TlsStream& stream);

// Logs and counts the exception that ended a connection with `address`.
void report_connection_failure(LinkContext& context, std::string_view address,
                               const std::runtime_error& exception);

// The completion handler of a connection's coroutine. An exception that reaches it is a bug.
inline void propagate_exception(const std::exception_ptr& exception) {
  if (exception) std::rethrow_exception(exception);
}

}  // namespace parareal
