// The channel between workers on different nodes.
#pragma once

#include <memory>

#include "common/file.h"
#include "gang_runtime/mesh/byte_channel.h"
#include "transport/tls_context.h"

namespace parareal {

// `socket` is a stream socket, and one of its two ends has `is_client`. No byte is accepted or
// returned before the peer is authenticated.
std::unique_ptr<ByteChannel> create_tls_channel(FileDescriptor socket,
                                                const TlsContext& tls_context, bool is_client);

}  // namespace parareal
