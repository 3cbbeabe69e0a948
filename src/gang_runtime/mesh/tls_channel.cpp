#include "gang_runtime/mesh/tls_channel.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <system_error>

namespace parareal {
namespace {

// Of ciphertext, in each direction. A halo up to this size takes one system call.
constexpr size_t kBufferSizeBytes = size_t{128} << 10;

Error make_socket_error() {
  return make_error(ErrorCode::kUnavailable, "its connection failed: {}",
                    std::generic_category().message(errno));
}

Error make_tls_error() {
  return make_error(ErrorCode::kUnauthenticated, "TLS failed: {}", take_openssl_error());
}

class TlsChannel final : public ByteChannel {
 public:
  TlsChannel(FileDescriptor socket, const TlsContext& tls_context, bool is_client)
      : socket_(std::move(socket)), session_(tls_context.create_session()) {
    fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    BIO* session_end = nullptr;
    BIO* socket_end = nullptr;
    CHECK(BIO_new_bio_pair(&session_end, kBufferSizeBytes, &socket_end, 1) == 1,
          "BIO_new_bio_pair failed: {}", take_openssl_error());
    ciphertext_.reset(socket_end);
    SSL* session = session_.get();
    SSL_set_bio(session, BIO_new_socket(socket_.get(), BIO_NOCLOSE), session_end);
    SSL_clear_mode(session, SSL_MODE_RELEASE_BUFFERS);
    // Frames state their size, so a truncation needs no close_notify to be detected.
    SSL_set_options(session, SSL_OP_IGNORE_UNEXPECTED_EOF);
    SSL_set_default_read_buffer_len(session, kBufferSizeBytes);
    (is_client ? SSL_set_connect_state : SSL_set_accept_state)(session);
  }

  Result<size_t> write_bytes(Buffers buffers) override {
    size_t accepted_size_bytes = 0;
    const bool is_authenticated = SSL_is_init_finished(session_.get());
    const size_t total_size_bytes = is_authenticated ? buffers[0].size() + buffers[1].size() : 0;
    do {
      while (accepted_size_bytes < total_size_bytes && can_buffer_record()) {
        std::span<const std::byte>& bytes = buffers[buffers[0].empty() ? 1 : 0];
        size_t size_bytes = std::min<size_t>(bytes.size(), SSL3_RT_MAX_PLAIN_LENGTH);
        if (SSL_write_ex(session_.get(), bytes.data(), size_bytes, &size_bytes) != 1) {
          return make_tls_error();
        }
        bytes = bytes.subspan(size_bytes);
        accepted_size_bytes += size_bytes;
      }
      RETURN_IF_ERROR(send_ciphertext());
    } while (accepted_size_bytes < total_size_bytes && !has_ciphertext());
    return accepted_size_bytes;
  }

  uint32_t get_write_events() const override {
    if (has_ciphertext()) return EPOLLOUT;
    return SSL_is_init_finished(session_.get()) ? 0 : uint32_t{EPOLLIN};
  }

  // Also advances the handshake.
  Result<size_t> read_bytes(std::span<std::byte> buffer) override {
    size_t size_bytes = 0;
    // SSL_get_error would report an error that the model has left on this thread.
    if (ERR_peek_error() != 0) ERR_clear_error();
    const int status = SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size_bytes);
    has_buffered_input_ = status == 1 && SSL_has_pending(session_.get()) == 1;
    switch (SSL_get_error(session_.get(), status)) {
      case SSL_ERROR_NONE:
        return size_bytes;
      case SSL_ERROR_WANT_READ:
      case SSL_ERROR_WANT_WRITE:
        return 0;
      case SSL_ERROR_ZERO_RETURN:
        return make_closed_error();
      case SSL_ERROR_SYSCALL:
        return make_socket_error();
      default:
        return make_tls_error();
    }
  }

  uint64_t get_received_size() const override {
    return BIO_number_read(SSL_get_rbio(session_.get()));
  }
  bool has_input() const override {
    pollfd descriptor{socket_.get(), POLLIN, 0};
    return has_buffered_input_ || poll(&descriptor, 1, /*timeout=*/0) != 0;
  }
  int get_descriptor() const override { return socket_.get(); }
  bool needs_compression() const override { return true; }

 private:
  bool has_ciphertext() const { return BIO_ctrl_pending(ciphertext_.get()) > 0; }
  bool can_buffer_record() const {
    return BIO_ctrl_get_write_guarantee(SSL_get_wbio(session_.get())) >= SSL3_RT_MAX_PACKET_SIZE;
  }

  Result<void> send_ciphertext() {
    while (has_ciphertext()) {
      char* bytes = nullptr;
      const int size_bytes = BIO_nread0(ciphertext_.get(), &bytes);
      const ssize_t sent_size_bytes = send(socket_.get(), bytes, size_bytes, MSG_NOSIGNAL);
      if (sent_size_bytes < 0) return errno == EAGAIN ? Result<void>() : make_socket_error();
      BIO_nread(ciphertext_.get(), &bytes, static_cast<int>(sent_size_bytes));
    }
    return {};
  }

  const FileDescriptor socket_;
  const OpensslPointer<SSL> session_;
  OpensslPointer<BIO> ciphertext_{nullptr, BIO_free_all};  // What the socket has not accepted yet.
  std::atomic<bool> has_buffered_input_ = false;
};

}  // namespace

std::unique_ptr<ByteChannel> create_tls_channel(FileDescriptor socket,
                                                const TlsContext& tls_context, bool is_client) {
  return std::make_unique<TlsChannel>(std::move(socket), tls_context, is_client);
}

}  // namespace parareal
