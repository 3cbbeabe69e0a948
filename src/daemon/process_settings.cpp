#include "daemon/process_settings.h"

#include <malloc.h>
#include <sys/resource.h>

#include <csignal>

namespace parareal {

void raise_open_file_limit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void configure_daemon_process() {
  // A worker's channel and the log are written without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  // A write past RLIMIT_FSIZE then fails with EFBIG.
  std::signal(SIGXFSZ, SIG_IGN);
  // An inherited SIG_IGN would reap workers before their status is read.
  std::signal(SIGCHLD, SIG_DFL);
  raise_open_file_limit();
  // Transfer buffers are reused from the heap, without a page fault per 4 KiB.
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
}

}  // namespace parareal
