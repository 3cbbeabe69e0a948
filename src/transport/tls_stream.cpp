#include "transport/tls_stream.h"

#include <array>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "transport/frame.h"

namespace parareal {
namespace {

constexpr size_t kRecordOverheadBytes = 22;  // Header, content type and GCM tag.

// A BIO that appends to the std::string in its data pointer, so that OpenSSL's writes never block.
const BIO_METHOD* get_string_sink_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* sink = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string sink");
    BIO_meth_set_write(sink, [](BIO* bio, const char* data, int size_bytes) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size_bytes);
      return size_bytes;
    });
    BIO_meth_set_ctrl(sink, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return sink;
  }();
  return method;
}

[[noreturn]] void throw_disconnection() {
  throw boost::system::system_error(asio::error::connection_reset);
}

}  // namespace

TlsStream::TlsStream(asio::ip::tcp::socket socket, OpensslPointer<SSL> session)
    : socket_(std::move(socket)),
      session_(std::move(session)),
      idle_timer_(socket_.get_executor()) {
  BIO* sink = BIO_new(get_string_sink_method());
  CHECK(sink != nullptr, "BIO_new failed: {}", take_openssl_error());
  BIO_set_data(sink, &ciphertext_);
  BIO_set_init(sink, 1);
  SSL_set0_wbio(session_.get(), sink);
}

void TlsStream::set_idle_timeout(Clock::duration timeout) {
  idle_timeout_ = timeout;
  start_idle_timer();
}

void TlsStream::start_idle_timer() {
  idle_timer_.expires_at(last_activity_time_ + idle_timeout_);
  idle_timer_.async_wait([weak_stream = weak_from_this()](boost::system::error_code error) {
    const auto stream = error ? nullptr : weak_stream.lock();
    if (!stream || !stream->is_open()) return;
    if (stream->get_idle_duration() >= stream->idle_timeout_) {
      stream->close();
    } else {
      stream->start_idle_timer();
    }
  });
}

void TlsStream::check_retryable(int status) {
  const int error = SSL_get_error(session_.get(), status);
  if (error == SSL_ERROR_WANT_READ) return;
  const bool is_disconnection = error != SSL_ERROR_SSL || ERR_GET_REASON(ERR_peek_error()) ==
                                                              SSL_R_UNEXPECTED_EOF_WHILE_READING;
  const std::string reason = take_openssl_error();
  close();
  if (is_disconnection) throw_disconnection();
  throw PeerError("TLS failed: " + reason);
}

asio::awaitable<void> TlsStream::perform_handshake(Role role) {
  socket_.native_non_blocking(true);
  SSL_set0_rbio(session_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE));
  (role == Role::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  while (true) {
    // After `close`, the descriptor in the BIO may belong to another file.
    if (!is_open()) throw_disconnection();
    ERR_clear_error();
    const int status = SSL_do_handshake(session_.get());
    if (status != 1) check_retryable(status);
    co_await flush_output();
    if (status == 1) co_return;
    co_await socket_.async_wait(asio::socket_base::wait_read, asio::use_awaitable);
  }
}

asio::awaitable<void> TlsStream::read_exactly(std::span<char> bytes) {
  while (!bytes.empty()) {
    if (!is_open()) throw_disconnection();
    size_t byte_count = 0;
    ERR_clear_error();
    if (SSL_read_ex(session_.get(), bytes.data(), bytes.size(), &byte_count) == 1) {
      bytes = bytes.subspan(byte_count);
      last_activity_time_ = Clock::now();
    } else {
      check_retryable(0);
      co_await socket_.async_wait(asio::socket_base::wait_read, asio::use_awaitable);
    }
  }
}

asio::awaitable<size_t> TlsStream::read_frame_header(size_t max_size_bytes) {
  std::array<char, kFrameHeaderSizeBytes> header;
  co_await read_exactly(header);
  co_return get_or_throw(parse_frame_header(header, max_size_bytes));
}

asio::awaitable<std::string> TlsStream::read_frame(size_t max_size_bytes) {
  const size_t size_bytes = co_await read_frame_header(max_size_bytes);
  std::string payload(size_bytes, '\0');
  co_await read_exactly(payload);
  co_return payload;
}

void TlsStream::append_output(std::string_view bytes) {
  if (!is_open()) throw_disconnection();
  const size_t record_count = bytes.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  ciphertext_.reserve(ciphertext_.size() + bytes.size() + record_count * kRecordOverheadBytes);
  size_t byte_count = 0;
  ERR_clear_error();
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &byte_count) != 1) {
    throw PeerError("TLS failed: " + take_openssl_error());
  }
  last_activity_time_ = Clock::now();
}

asio::awaitable<void> TlsStream::flush_output() {
  if (ciphertext_.empty()) co_return;
  // An idle connection keeps no buffer.
  const std::string ciphertext = std::move(ciphertext_);
  ciphertext_.clear();
  co_await asio::async_write(socket_, asio::buffer(ciphertext), asio::use_awaitable);
}

std::shared_ptr<TlsStream> TlsStream::move_to(const asio::any_io_executor& executor) {
  const auto protocol = socket_.local_endpoint().protocol();
  asio::ip::tcp::socket socket(executor, protocol, socket_.release());
  return std::make_shared<TlsStream>(std::move(socket), std::move(session_));
}

// Sends no close_notify: every frame states its size, so truncation is detected without it.
void TlsStream::close() {
  boost::system::error_code ignored_error;
  std::ignore = socket_.close(ignored_error);
}

}  // namespace parareal
