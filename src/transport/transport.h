// Messages and blob transfers between nodes, over TLS connections that are opened on demand.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "transport/address.h"
#include "transport/link_context.h"

namespace parareal {

// Messages and incoming handshakes run on `event_loop`. Blobs use other connections and run on
// `transfer_loop`, so neither a large blob nor a slow disk delays a message. Call it on the event
// loop, and destroy it after both loops have stopped and before either is destroyed.
class Transport {
 public:
  using SocketHandler = std::function<void(Result<FileDescriptor> socket)>;

  // `context` outlives both loops.
  static Result<std::unique_ptr<Transport>> create(boost::asio::io_context& event_loop,
                                                   boost::asio::io_context& transfer_loop,
                                                   const Address& listen_address,
                                                   LinkContext& context);
  virtual ~Transport() = default;

  virtual uint16_t get_port() const = 0;
  // The median over the message connections of each one's shortest round trip.
  virtual std::optional<double> measure_round_trip_s() const = 0;
  // All three may fail silently.
  virtual void send_message(const std::string& address, std::string_view message) = 0;
  virtual void send_bulk_probe(const std::string& address, std::string message) = 0;
  virtual void send_blob(const std::string& address, BlobHandle blob) = 0;
  // Opens a TCP or local connection to a gang member. Calls `handle_socket` on the event loop.
  virtual void connect_to_member(const std::string& address, uint64_t member_id,
                                 SocketHandler handle_socket) = 0;
};

}  // namespace parareal
