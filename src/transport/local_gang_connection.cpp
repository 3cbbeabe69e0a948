#include "transport/local_gang_connection.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "transport/connection.h"
#include "transport/gang_connection.h"

namespace parareal {
namespace {

using Descriptor = asio::posix::stream_descriptor;

constexpr int kSocketFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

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

asio::awaitable<void> route_connection(LinkContext& context, Descriptor socket) {
  co_await socket.async_wait(Descriptor::wait_read, asio::use_awaitable);
  uint64_t member_id = 0;
  if (recv(socket.native_handle(), &member_id, sizeof(member_id), MSG_TRUNC) == sizeof(member_id)) {
    context.handlers.handle_gang_connection(member_id, FileDescriptor(socket.release()));
  }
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
      asio::co_spawn(executor, route_connection(context, Descriptor(executor, socket.release())),
                     propagate_exception);
    }
  }
}

std::optional<FileDescriptor> open_local_gang_connection(const std::string& address,
                                                         uint64_t member_id) {
  Result<FileDescriptor> socket = attach_socket(address, connect);
  if (!socket || !has_own_user(*socket) ||
      send(socket->get(), &member_id, sizeof(member_id), MSG_NOSIGNAL) < 0) {
    return std::nullopt;
  }
  return *std::move(socket);
}

}  // namespace parareal
