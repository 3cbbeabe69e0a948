// Process-wide settings that the I/O layer relies on.
#pragma once

namespace parareal {

// Ignores SIGPIPE and SIGXFSZ, raises the descriptor limit and tunes malloc. Call it before
// starting threads.
void configure_daemon_process();
void raise_open_file_limit();

}  // namespace parareal
