#include "gang/gang_link.h"

#include <fcntl.h>
#include <sys/socket.h>

namespace parareal {
namespace {

constexpr size_t kInitialInputCapacityBytes = size_t{64} << 10;
// Input and output pass through TLS in chunks of this size, which stay in the L2 cache.
constexpr size_t kTlsChunkSizeBytes = size_t{256} << 10;
// The kernel limits it to net.core.wmem_max. TCP sockets size their buffers themselves.
constexpr int kLocalSocketBufferSizeBytes = 4 << 20;

Error make_socket_error() {
  return make_error(ErrorCode::kUnavailable, "its connection failed: {}",
                    std::generic_category().message(errno));
}

Error make_tls_error() {
  return make_error(ErrorCode::kUnauthenticated, "TLS failed: {}", take_openssl_error());
}

}  // namespace

Result<std::unique_ptr<GangLink>> GangLink::open(SessionPacket packet,
                                                 const GangLinkOptions& options) {
  const pb::GangSessionMessage::Connection& connection = packet.message.connection();
  if (!connection.error().empty()) return Error{ErrorCode::kUnavailable, connection.error()};
  auto link = std::make_unique<GangLink>(std::move(packet.descriptor), connection, options);
  if (connection.has_request()) {
    pb::GangControl control;
    control.mutable_hello()->set_sender_index(connection.request().sender_index());
    control.mutable_hello()->set_receiver_id(connection.request().peer().member_id());
    RETURN_IF_ERROR(link->send_control({connection.request().attempt_id()}, control));
  }
  return link;
}

GangLink::GangLink(FileDescriptor socket, const pb::GangSessionMessage::Connection& connection,
                   const GangLinkOptions& options)
    : socket_(std::move(socket)),
      session_(connection.is_local() ? OpensslPointer<SSL>(nullptr, SSL_free)
                                     : options.tls_context.create_session()) {
  // A blocking recv with a timeout waits and reads in one system call. Other calls use
  // MSG_DONTWAIT.
  fcntl(socket_.get(), F_SETFL, 0);
  const int64_t timeout_us = options.heartbeat_interval.count();
  const timeval timeout{timeout_us / std::micro::den, timeout_us % std::micro::den};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  input_.reserve(kInitialInputCapacityBytes);
  if (session_) {
    SSL_clear_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (connection.has_request() ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  } else {
    setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kLocalSocketBufferSizeBytes, sizeof(int));
  }
}

Result<void> GangLink::send_frame(const GangFrame& frame) {
  const std::lock_guard lock(mutex_);
  append_gang_frame(frame, session_ ? plaintext_ : output_);
  return write_socket();
}

Result<void> GangLink::send_control(const FrameTag& tag, const pb::GangControl& control) {
  const std::string payload = control.SerializeAsString();
  return send_frame({FrameKind::kControl, tag, std::as_bytes(std::span(payload))});
}

Result<void> GangLink::flush_output() {
  const std::lock_guard lock(mutex_);
  return write_socket();
}

size_t GangLink::get_queued_size() const {
  const std::lock_guard lock(mutex_);
  // Without ciphertext, the plaintext waits for the peer's handshake and not for the socket.
  return output_.get_size() == 0 ? 0 : output_.get_size() + plaintext_.get_size();
}

Result<void> GangLink::encrypt_output() {
  SSL* session = session_.get();
  if (!SSL_is_init_finished(session)) {
    const int status = SSL_do_handshake(session);
    if (status != 1 && SSL_get_error(session, status) != SSL_ERROR_WANT_READ) {
      return make_tls_error();
    }
  }
  if (SSL_is_init_finished(session) && plaintext_.get_size() > 0) {
    size_t size_bytes = std::min(plaintext_.get_size(), kTlsChunkSizeBytes);
    if (SSL_write_ex(session, plaintext_.get_bytes().data(), size_bytes, &size_bytes) != 1) {
      return make_tls_error();
    }
    plaintext_.consume(size_bytes);
  }
  BIO* ciphertext = SSL_get_wbio(session);
  if (const int size_bytes = BIO_pending(ciphertext); size_bytes > 0) {
    output_.commit(BIO_read(ciphertext, output_.reserve(size_bytes).data(), size_bytes));
  }
  return {};
}

Result<void> GangLink::write_socket() {
  while (true) {
    if (session_ && output_.get_size() == 0) RETURN_IF_ERROR(encrypt_output());
    const std::span bytes = output_.get_bytes();
    if (bytes.empty()) return {};
    const ssize_t size_bytes =
        send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size_bytes < 0) return errno == EAGAIN ? Result<void>() : make_socket_error();
    output_.consume(size_bytes);
  }
}

Result<void> GangLink::decrypt_input(std::span<const std::byte> ciphertext) {
  SSL* session = session_.get();
  const bool was_authenticated = SSL_is_init_finished(session);
  BIO_write(SSL_get_rbio(session), ciphertext.data(), static_cast<int>(ciphertext.size()));
  do {
    const std::span space = input_.reserve(1);
    size_t size_bytes = 0;
    if (SSL_read_ex(session, space.data(), space.size(), &size_bytes) != 1) {
      if (!SSL_want_read(session)) return make_tls_error();
      break;
    }
    input_.commit(size_bytes);
  } while (SSL_has_pending(session) || BIO_pending(SSL_get_rbio(session)) > 0);
  return was_authenticated ? Result<void>() : write_socket();
}

Result<bool> GangLink::read_socket(int flags) {
  // Ciphertext only passes through this space.
  std::span space = input_.reserve(1);
  if (session_) space = space.first(std::min(space.size(), kTlsChunkSizeBytes));
  // A suspension interrupts the call, which restarts its timeout.
  const ssize_t size_bytes =
      TEMP_FAILURE_RETRY(recv(socket_.get(), space.data(), space.size(), flags));
  if (size_bytes < 0) return errno == EAGAIN ? Result<bool>(false) : make_socket_error();
  if (size_bytes == 0) return make_error(ErrorCode::kUnavailable, "it closed its connection");
  silent_interval_count_ = 0;
  if (session_) {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(decrypt_input(space.first(size_bytes)));
  } else {
    input_.commit(size_bytes);
  }
  return true;
}

Result<void> GangLink::read_input() {
  RETURN_IF_ERROR(read_socket(MSG_DONTWAIT));
  return {};
}

Result<void> GangLink::process_frames(
    const std::function<Result<void>(const GangFrame&)>& handle_frame) {
  RETURN_IF_ERROR(read_input());
  while (true) {
    const auto frame = take_frame();
    RETURN_IF_ERROR(frame);
    if (!*frame) return flush_output();
    if ((*frame)->kind != FrameKind::kHeartbeat) RETURN_IF_ERROR(handle_frame(**frame));
  }
}

Result<GangFrame> GangLink::receive_frame() {
  while (true) {
    const auto frame = take_frame();
    RETURN_IF_ERROR(frame);
    if (!*frame) {
      const Result<bool> has_input = read_socket(/*flags=*/0);
      RETURN_IF_ERROR(has_input);
      if (!*has_input) RETURN_IF_ERROR(count_silent_interval());
    } else if ((*frame)->kind != FrameKind::kHeartbeat) {
      return **frame;
    }
  }
}

Result<void> GangLink::count_silent_interval(Intervals timeout) {
  if (++silent_interval_count_ <= timeout.count) return {};
  return make_error(ErrorCode::kUnavailable, "it was silent for {} heartbeat intervals",
                    timeout.count);
}

void GangLink::shut_down() const { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace parareal
