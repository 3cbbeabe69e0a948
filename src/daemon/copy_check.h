// Looks for a running node of which this one is a copy, before this one sends any state.
#pragma once

#include "daemon/daemon_config.h"
#include "transport/link_context.h"

namespace parareal {

// Returns the reason why the node must not start, or an empty string. A copied data directory has
// its original's address in the roster, and a copied configuration has it as advertised_address.
// If either differs from listen_address, it binds that and blocks for up to a call timeout.
Result<std::string> find_running_original(const DaemonConfig& config,
                                          const StoredState& stored_state,
                                          const TlsContext& tls_context, BlobStore& store);

}  // namespace parareal
