#include "transport/settings_channel.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

namespace parareal {
namespace {

asio::awaitable<void> write_frame(TlsStream& stream, std::string payload) {
  std::string frame;
  append_frame(payload, frame);
  stream.append_output(frame);
  co_await stream.flush_output();
}

asio::awaitable<void> read_settings(const TlsContext& tls_context, Address address,
                                    SettingsReply& reply) {
  const TransportOptions options;
  const auto stream = co_await connect_socket(tls_context, address, options.link_timeout);
  reply.local_address = stream->get_socket().local_endpoint().address();
  stream->set_idle_timeout(options.handshake_timeout);
  co_await stream->perform_handshake(TlsStream::Role::kClient);
  const Hello hello{Channel::kSettings, format_address({reply.local_address.to_string(), 0})};
  co_await write_frame(*stream, format_hello(hello));
  reply.settings = co_await stream->read_frame(kMaxMessageSizeBytes);
  stream->close();
}

}  // namespace

Result<SettingsReply> request_settings(const TlsContext& tls_context, const Address& address) try {
  SettingsReply reply;
  asio::io_context loop(1);
  asio::co_spawn(loop, read_settings(tls_context, address, reply), propagate_exception);
  loop.run();
  return reply;
} catch (const PeerError& exception) {
  return Error{ErrorCode::kUnauthenticated, exception.what()};
} catch (const boost::system::system_error& exception) {
  return Error{ErrorCode::kUnavailable, exception.code().message()};
}

asio::awaitable<void> write_settings(LinkContext& context, std::string address,
                                     std::shared_ptr<TlsStream> stream) {
  try {
    co_await write_frame(*stream, context.options.join_settings);
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context, address, exception);
  }
}

}  // namespace parareal
