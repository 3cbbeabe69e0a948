// HTTP/1.1 on one accepted socket.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

#include "api/endpoints.h"
#include "api/router.h"

namespace parareal::api {

// What the connections of one server share. Each keeps it alive.
struct ServerState {
  Service service;
  Router router;
  std::optional<boost::asio::ssl::context> tls_context;
  // The sums of the BufferReservations for request bodies and for responses.
  uint64_t reserved_buffer_size_bytes = 0;
  uint64_t reserved_response_size_bytes = 0;
};

// Serves requests in the background until the client closes `socket` or a timeout expires.
void start_connection(boost::asio::ip::tcp::socket socket, std::shared_ptr<ServerState> state);

}  // namespace parareal::api
