#include "common/process_list.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

namespace parareal {

std::vector<pid_t> list_thread_ids(pid_t process_id) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error),
       end;
       !error && thread != end; thread.increment(error)) {
    thread_ids.push_back(std::stoi(thread->path().filename()));
  }
  return thread_ids;
}

void visit_descendants(pid_t process_id, const std::function<void(pid_t)>& visit) {
  for (const pid_t thread_id : list_thread_ids(process_id)) {
    std::ifstream children(fmt::format("/proc/{}/task/{}/children", process_id, thread_id));
    for (pid_t child_id = 0; children >> child_id;) {
      visit(child_id);
      visit_descendants(child_id, visit);
    }
  }
}

ProcessStatus read_process_status(pid_t process_id) {
  std::string line;  // "PID (NAME) STATE ...", where NAME may contain parentheses.
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  const size_t name_start = line.find('(') + 1;
  const size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) return {};
  return {.name = line.substr(name_start, name_end - name_start),
          .is_stopped = line.substr(name_end).starts_with(") T")};
}

}  // namespace parareal
