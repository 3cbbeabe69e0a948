#include "transport/local_gang_connection.h"

#include <openssl/crypto.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cstring>

#include "common/random_hex.h"
#include "transport/connection.h"
#include "transport/gang_connection.h"
#include "transport/tls_context.h"

namespace parareal {
namespace {

using Descriptor = asio::posix::stream_descriptor;

constexpr int kSocketFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};
constexpr int kNonceSizeBytes = 32;
constexpr size_t kProofSizeBytes = 32;

// Returns a socket on which `attach`, which is bind or connect, has succeeded. The name is in the
// abstract namespace, so it disappears with its listener.
Result<FileDescriptor> attach_socket(const std::string& address, decltype(&connect) attach) {
  const std::string name = fmt::format("parareal-gang-{}/{}", kGangFormatVersion, address);
  sockaddr_un endpoint{AF_UNIX, {}};
  const std::span path = std::span(endpoint.sun_path).subspan(1);
  if (name.copy(path.data(), path.size()) < name.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the socket name {} exceeds {} bytes", name,
                      path.size());
  }
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | kSocketFlags, 0));
  if (descriptor.get() < 0 || attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&endpoint),
                                     offsetof(sockaddr_un, sun_path) + 1 + name.size()) != 0) {
    return make_errno_error("open", "@" + name);
  }
  return descriptor;
}

bool has_own_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) == 0 &&
         peer.uid == geteuid();
}

// Returns an empty string unless a packet of `size_bytes` arrives within `timeout`.
asio::awaitable<std::string> receive_packet(std::shared_ptr<Descriptor> socket, size_t size_bytes,
                                            std::chrono::milliseconds timeout) {
  asio::steady_timer timer(socket->get_executor(), timeout);
  timer.async_wait([socket](boost::system::error_code error) {
    if (!error && socket->is_open()) socket->cancel();
  });
  std::string packet(size_bytes, '\0');
  for (boost::system::error_code error;;) {
    const ssize_t count = recv(socket->native_handle(), packet.data(), size_bytes, MSG_TRUNC);
    if (count == std::ssize(packet)) co_return packet;
    if (count >= 0 || errno != EAGAIN || error) co_return std::string();
    co_await socket->async_wait(Descriptor::wait_read,
                                asio::redirect_error(asio::use_awaitable, error));
  }
}

bool send_packet(Descriptor& socket, const std::string& packet) {
  return send(socket.native_handle(), packet.data(), packet.size(), MSG_NOSIGNAL) >= 0;
}

// `transcript` has both nonces and the member's ID. The address keeps a listener from relaying a
// handshake to another node.
std::string compute_proof(const LinkContext& context, std::string_view role,
                          const std::string& transcript, const std::string& address) {
  return context.tls_context.compute_mac(fmt::format("gang {} {}{}", role, transcript, address));
}

bool is_equal_proof(const std::string& proof, const std::string& expected_proof) {
  return proof.size() == expected_proof.size() &&
         CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) == 0;
}

asio::awaitable<void> route_connection(LinkContext& context, std::shared_ptr<Descriptor> socket) {
  const std::string nonce = generate_random_hex(kNonceSizeBytes / 2);
  if (!send_packet(*socket, nonce)) co_return;
  uint64_t member_id = 0;
  constexpr size_t kRequestSizeBytes = sizeof(member_id) + kNonceSizeBytes;
  const std::string packet = co_await receive_packet(socket, kRequestSizeBytes + kProofSizeBytes,
                                                     context.options.handshake_timeout);
  if (packet.empty()) co_return;
  const std::string transcript = nonce + packet.substr(0, kRequestSizeBytes);
  const std::string& address = context.options.advertised_address;
  if (!is_equal_proof(packet.substr(kRequestSizeBytes),
                      compute_proof(context, "connector", transcript, address)) ||
      !send_packet(*socket, compute_proof(context, "listener", transcript, address))) {
    co_return;
  }
  std::memcpy(&member_id, packet.data(), sizeof(member_id));
  context.handlers.handle_gang_connection(member_id, FileDescriptor(socket->release()));
}

}  // namespace

Result<FileDescriptor> open_local_gang_listener(const std::string& address) {
  Result<FileDescriptor> listener = attach_socket(address, bind);
  if (listener && listen(listener->get(), SOMAXCONN) != 0)
    return make_errno_error("listen on", "the Unix socket of " + address);
  return listener;
}

asio::awaitable<void> accept_local_gang_connections(LinkContext& context, FileDescriptor listener) {
  const auto executor = co_await asio::this_coro::executor;
  Descriptor acceptor(executor, listener.release());
  asio::steady_timer retry_timer(executor);
  while (true) {
    co_await acceptor.async_wait(Descriptor::wait_read, asio::use_awaitable);
    FileDescriptor socket(accept4(acceptor.native_handle(), nullptr, nullptr, kSocketFlags));
    if (socket.get() < 0) {
      retry_timer.expires_after(kAcceptRetryInterval);
      co_await retry_timer.async_wait(asio::use_awaitable);
    } else if (has_own_user(socket)) {
      asio::co_spawn(
          executor,
          route_connection(context, std::make_shared<Descriptor>(executor, socket.release())),
          propagate_exception);
    }
  }
}

asio::awaitable<std::optional<FileDescriptor>> open_local_gang_connection(LinkContext& context,
                                                                          std::string address,
                                                                          uint64_t member_id) {
  Result<FileDescriptor> descriptor = attach_socket(address, connect);
  if (!descriptor || !has_own_user(*descriptor)) co_return std::nullopt;
  const auto executor = co_await asio::this_coro::executor;
  const auto socket = std::make_shared<Descriptor>(executor, descriptor->release());
  // The attempt over TCP must still fit into the time for which a member may be silent.
  const std::chrono::milliseconds timeout = context.options.link_timeout / 2;
  const std::string nonce = co_await receive_packet(socket, kNonceSizeBytes, timeout);
  const std::string request =
      std::string(reinterpret_cast<const char*>(&member_id), sizeof(member_id)) +
      generate_random_hex(kNonceSizeBytes / 2);
  const std::string transcript = nonce + request;
  if (nonce.empty() ||
      !send_packet(*socket, request + compute_proof(context, "connector", transcript, address))) {
    co_return std::nullopt;
  }
  const std::string proof =
      co_await receive_packet(socket, kProofSizeBytes, context.options.handshake_timeout);
  if (!is_equal_proof(proof, compute_proof(context, "listener", transcript, address)))
    co_return std::nullopt;
  co_return FileDescriptor(socket->release());
}

}  // namespace parareal
