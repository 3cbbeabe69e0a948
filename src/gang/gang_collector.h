// A worker's role as the collector of one attempt. It needs no model.
#pragma once

#include "gang/mesh/link_acceptor.h"

namespace parareal {

// Scatters, commands and gathers the tasks that the daemon submits on `session_socket`, and writes
// their outputs. Returns once the daemon has closed the socket.
void collect_attempt(const pb::GangCollectorSettings& settings, int session_socket,
                     const GangLinkOptions& options);

}  // namespace parareal
