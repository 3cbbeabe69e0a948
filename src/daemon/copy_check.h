// Runs a CopyProbe on a transport of its own.
#pragma once

#include "daemon/daemon_config.h"
#include "transport/link_context.h"

namespace parareal {

// Returns the reason why the data directory must not be used, or an empty string. If the node's
// address has changed, it binds listen_address and blocks for up to a call timeout.
Result<std::string> find_running_original(const DaemonConfig& config,
                                          const StoredState& stored_state,
                                          const TlsContext& tls_context, BlobStore& store);

}  // namespace parareal
