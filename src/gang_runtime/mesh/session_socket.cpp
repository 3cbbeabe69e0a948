#include "gang_runtime/mesh/session_socket.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

namespace parareal {
namespace {

// Precedes the message, since an empty packet could not be told from the end of the stream.
constexpr char kPacketPrefix = 'P';

// The argument of sendmsg and recvmsg, with room for one descriptor.
struct PacketHeader : msghdr {
  explicit PacketHeader(std::string& bytes) : msghdr{}, buffer{bytes.data(), bytes.size()} {
    msg_iov = &buffer;
    msg_iovlen = 1;
    msg_control = control.data();
    msg_controllen = control.size();
  }

  iovec buffer;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
};

}  // namespace

Result<std::array<FileDescriptor, 2>> create_socket_pair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_errno_error("create", "a socket pair");
  }
  return std::array{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

bool is_local_socket(const FileDescriptor& socket) {
  int type = 0;
  socklen_t size_bytes = sizeof(type);
  return getsockopt(socket.get(), SOL_SOCKET, SO_TYPE, &type, &size_bytes) == 0 &&
         type == SOCK_SEQPACKET;
}

bool send_packet(int socket, const SessionPacket& packet, int flags) {
  std::string bytes = kPacketPrefix + packet.message.SerializeAsString();
  PacketHeader header(bytes);
  if (const int descriptor = packet.descriptor.get(); descriptor >= 0) {
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    control->cmsg_len = CMSG_LEN(sizeof(descriptor));
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  } else {
    header.msg_controllen = 0;
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket, &header, flags | MSG_NOSIGNAL)) >= 0;
}

Result<std::optional<SessionPacket>> receive_packet(int socket) {
  const ssize_t size_bytes = recv(socket, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size_bytes < 0 && errno == EAGAIN) return {std::nullopt};
  if (size_bytes <= 0) return make_error(ErrorCode::kUnavailable, "the session socket is closed");
  std::string bytes(size_bytes, '\0');
  PacketHeader header(bytes);
  if (recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) != size_bytes) {
    return make_errno_error("read", "the session socket");
  }
  SessionPacket packet;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&header)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
    packet.descriptor = FileDescriptor(descriptor);
  }
  if (!packet.message.ParseFromString(bytes.substr(sizeof(kPacketPrefix)))) {
    return make_error(ErrorCode::kDataLoss, "a packet on the session socket is malformed");
  }
  return {std::move(packet)};
}

}  // namespace parareal
