// Opens and routes the TCP connections of gangs, which workers then authenticate themselves.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <memory>
#include <string>

#include "common/file.h"
#include "transport/link_context.h"
#include "transport/tls_stream.h"

namespace parareal {

// Covers the preamble and the frames of src/gang_runtime; see docs/internals/formats.md.
inline constexpr uint32_t kGangFormatVersion = 2;

// Connects to the node at `address` and sends the preamble that selects `member_id`.
asio::awaitable<FileDescriptor> open_gang_connection(LinkContext& context, std::string address,
                                                     uint64_t member_id);

// Waits for the first byte of an accepted connection. If it begins a preamble, passes the socket to
// handle_gang_connection and returns true. Otherwise reads nothing.
asio::awaitable<bool> route_gang_connection(LinkContext& context,
                                            std::shared_ptr<TlsStream> stream);

}  // namespace parareal
