// Processes and threads, as /proc lists them. One that has ended has no threads or children.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

namespace parareal {

std::vector<pid_t> list_thread_ids(pid_t process_id);
// Visits each process before it lists that process's children.
void visit_descendants(pid_t process_id, const std::function<void(pid_t)>& visit);

struct ProcessStatus {
  std::string name{};
  bool is_stopped = false;  // By a signal.
};
ProcessStatus read_process_status(pid_t process_id);

}  // namespace parareal
