// Connects gang members on different nodes of one host through a Unix socket, over which the
// workers then share memory. Both ends require that the other one runs as their own user, and
// proves that it has their key.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <optional>
#include <string>

#include "common/file.h"
#include "transport/link_context.h"

namespace parareal {

// Listens for the connections to the node whose advertised address is `address`.
Result<FileDescriptor> open_local_gang_listener(const std::string& address);

// Passes each connection of `listener` to handle_gang_connection, as a SOCK_SEQPACKET socket.
boost::asio::awaitable<void> accept_local_gang_connections(LinkContext& context,
                                                           FileDescriptor listener);

// Returns nothing unless the node at `address` has such a listener on this host, and
// completes the handshake in time.
boost::asio::awaitable<std::optional<FileDescriptor>> open_local_gang_connection(
    LinkContext& context, std::string address, uint64_t member_id);

}  // namespace parareal
