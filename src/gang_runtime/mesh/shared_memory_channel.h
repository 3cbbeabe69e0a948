// The channel between workers of one node: a ring buffer for each direction.
#pragma once

#include <memory>

#include "common/file.h"
#include "gang_runtime/mesh/byte_channel.h"

namespace parareal {

// `socket` is one end of a SOCK_SEQPACKET pair. The end with `is_client` creates the memory and
// passes it on; after that, the socket carries only wake-ups and the end of the peer. The memory
// has no name, so the kernel frees it with the second channel, however the processes end.
Result<std::unique_ptr<ByteChannel>> create_shared_memory_channel(FileDescriptor socket,
                                                                  bool is_client);

}  // namespace parareal
