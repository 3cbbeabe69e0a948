// The models of this directory, which run without isolation.
#pragma once

#include <unistd.h>

#include "common/file.h"

namespace parareal {

// `process_id` is that of a model, or of its child. Their group's leader is the host.
inline pid_t find_worker_id(pid_t process_id) {
  const std::string line = *read_file(fmt::format("/proc/{}/stat", getpgid(process_id)), 4096);
  return std::stoi(line.substr(line.rfind(')') + 4));
}

}  // namespace parareal
