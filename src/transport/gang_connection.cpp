#include "transport/gang_connection.h"

#include <array>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "transport/connection.h"

namespace parareal {
namespace {

// No TLS record begins with the first byte.
constexpr std::array<uint8_t, 4> kMagic = {0x7f, 'G', 'N', 'G'};

struct Preamble {
  std::array<uint8_t, 4> magic = kMagic;
  uint32_t version = kGangFormatVersion;
  uint64_t member_id = 0;
};
static_assert(sizeof(Preamble) == 16);

}  // namespace

asio::awaitable<FileDescriptor> open_gang_connection(LinkContext& context, std::string address,
                                                     uint64_t member_id) {
  const Address parsed_address = get_or_throw(parse_address(address));
  // An overlay network can delay the first packet by seconds, and a failure restarts the gang. This
  // is as long as a member may be silent.
  const auto timeout = 3 * context.options.link_timeout / 2;
  const auto stream = co_await connect_socket(context.tls_context, parsed_address, timeout);
  asio::ip::tcp::socket& socket = stream->get_socket();
  socket.set_option(asio::ip::tcp::no_delay(true));
  const Preamble preamble{.member_id = member_id};
  co_await asio::async_write(socket, asio::buffer(&preamble, sizeof(preamble)),
                             asio::use_awaitable);
  co_return FileDescriptor(socket.release());
}

asio::awaitable<bool> route_gang_connection(LinkContext& context,
                                            std::shared_ptr<TlsStream> stream) {
  asio::ip::tcp::socket& socket = stream->get_socket();
  stream->set_idle_timeout(context.options.handshake_timeout);
  Preamble preamble;
  co_await socket.async_receive(asio::buffer(&preamble, 1), asio::socket_base::message_peek,
                                asio::use_awaitable);
  if (preamble.magic[0] != kMagic[0] || !context.handlers.handle_gang_connection) co_return false;
  co_await asio::async_read(socket, asio::buffer(&preamble, sizeof(preamble)), asio::use_awaitable);
  if (preamble.magic != kMagic) throw PeerError("the gang preamble is malformed");
  if (preamble.version != kGangFormatVersion) {
    throw PeerError(fmt::format("the peer has gang_format_version={}; expected {}",
                                preamble.version, kGangFormatVersion));
  }
  socket.set_option(asio::ip::tcp::no_delay(true));
  context.handlers.handle_gang_connection(preamble.member_id, FileDescriptor(socket.release()));
  co_return true;
}

}  // namespace parareal
