#include "transport/bulk_probe.h"

namespace parareal {

asio::awaitable<void> write_bulk_probe(LinkContext& context, std::string address,
                                       std::string message) {
  try {
    const auto stream = co_await connect_to_peer(context, address, Channel::kProbe);
    // Closing discards the unsent padding, which would occupy a slow link for minutes.
    stream->get_socket().set_option(asio::socket_base::linger(true, 0));
    stream->set_idle_timeout(context.options.link_timeout);
    std::string frames;
    append_frame(std::string(kBulkProbeSizeBytes, '\0'), frames);
    append_frame(message, frames);
    stream->append_output(frames);
    co_await stream->flush_output();
    co_await stream->read_frame(/*max_size_bytes=*/0);
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context, address, exception);
  }
}

asio::awaitable<void> read_bulk_probe(LinkContext& context, std::string address,
                                      std::shared_ptr<TlsStream> stream) {
  std::string message;
  try {
    co_await stream->read_frame(kBulkProbeSizeBytes);
    message = co_await stream->read_frame(kMaxMessageSizeBytes);
    std::string acknowledgement;
    append_frame("", acknowledgement);
    stream->append_output(acknowledgement);
    co_await stream->flush_output();
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context, address, exception);
    co_return;
  }
  context.handlers.handle_message(message);
}

}  // namespace parareal
