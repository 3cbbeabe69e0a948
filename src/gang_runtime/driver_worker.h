// A worker's role as the driver of one gang. It needs no model.
#pragma once

#include "gang_runtime/mesh/link_table.h"

namespace parareal {

// Scatters, commands and gathers the tasks that the daemon submits on `session_socket`, and writes
// their outputs. Returns once the daemon has closed the socket.
void drive_gang(const pb::Problem& problem, int session_socket, const GangLinkOptions& options);

}  // namespace parareal
