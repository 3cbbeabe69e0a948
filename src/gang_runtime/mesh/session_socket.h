// Messages with an optional file descriptor, between a daemon and a member or driver.
#pragma once

#include <array>
#include <optional>

#include "common/file.h"
#include "gang_runtime/gang.pb.h"

namespace parareal {

struct SessionPacket {
  pb::GangSessionMessage message{};
  FileDescriptor descriptor = FileDescriptor();
};

// `type` is SOCK_STREAM, or SOCK_SEQPACKET for the functions below.
Result<std::array<FileDescriptor, 2>> create_socket_pair(int type);
// Whether `socket` is for a link through shared memory, and not for TLS.
bool is_local_socket(const FileDescriptor& socket);

// Returns false and leaves `errno` set on failure. Blocks unless `flags` has MSG_DONTWAIT.
bool send_packet(int socket, const SessionPacket& packet, int flags = 0);

// Returns the next packet if one has arrived. Fails once the peer has closed the socket.
Result<std::optional<SessionPacket>> receive_packet(int socket);

}  // namespace parareal
