// The connections of Environment::send_bulk_probe. Each carries padding and then one message.
#pragma once

#include <memory>
#include <string>

#include "transport/connection.h"

namespace parareal {

// Both run on the event loop.
asio::awaitable<void> write_bulk_probe(LinkContext& context, std::string address,
                                       std::string message);
asio::awaitable<void> read_bulk_probe(LinkContext& context, std::string address,
                                      std::shared_ptr<TlsStream> stream);

}  // namespace parareal
