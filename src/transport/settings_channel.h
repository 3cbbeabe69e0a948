// The connection on which a node without a configuration file asks a member for its settings.
#pragma once

#include <memory>
#include <string>

#include "transport/connection.h"

namespace parareal {

struct SettingsReply {
  std::string settings;             // The member's TransportOptions::join_settings.
  asio::ip::address local_address;  // Of the interface that reaches the member.
};

// Blocks. The code is kUnauthenticated if the peer has other credentials or is no node, and
// kUnavailable if a retry may succeed.
Result<SettingsReply> request_settings(const TlsContext& tls_context, const Address& address);

// Runs on the event loop.
asio::awaitable<void> write_settings(LinkContext& context, std::string address,
                                     std::shared_ptr<TlsStream> stream);

}  // namespace parareal
