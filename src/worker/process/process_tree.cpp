#include "worker/process/process_tree.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <vector>

#include "common/cpu_time.h"
#include "common/process_list.h"
#include "host/channel.h"

namespace parareal {
namespace {

// Sums fields of /proc/PID/FILE_NAME, whose indexes start after any command name. Returns 0 if the
// process has ended.
double sum_process_fields(pid_t process_id, const char* file_name, int first_index, int count) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", process_id, file_name)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  double sum = 0;
  std::string field;
  for (int index = 0; index < first_index + count && fields >> field; ++index) {
    if (index >= first_index) sum += std::stod(field);
  }
  return sum;
}

// Returns 0 if the process has ended.
double read_cpu_clock_s(pid_t process_id) {
  timespec time{};
  if (clockid_t clock_id = 0; clock_getcpuclockid(process_id, &clock_id) == 0)
    clock_gettime(clock_id, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

void signal_process_tree(pid_t leader_id, int signal_number) {
  // A stopped process starts no child, and unlike a killed one it keeps those that it has.
  const int first_signal_number = signal_number == SIGKILL ? SIGSTOP : signal_number;
  std::vector<pid_t> targets;
  const auto add_target = [&](pid_t target) {
    kill(target, first_signal_number);
    targets.push_back(target);
  };
  add_target(-leader_id);
  visit_descendants(leader_id, [&](pid_t descendant_id) {
    // Only the signal to a group, which a host leads, also reaches a child that is being forked.
    if (getpgid(descendant_id) == descendant_id) add_target(-descendant_id);
    add_target(descendant_id);
  });
  if (signal_number != SIGKILL) return;
  for (const pid_t target : targets) kill(target, SIGKILL);
}

bool is_model_stopped(pid_t worker_id) {
  bool follows_host = false;
  bool is_stopped = false;
  visit_descendants(worker_id, [&](pid_t process_id) {
    const ProcessStatus status = read_process_status(process_id);
    is_stopped |= follows_host && status.is_stopped;
    follows_host = status.name == host::kHostProcessName;
  });
  return is_stopped;
}

void unbind_descendants(pid_t process_id) {
  cpu_set_t allowed_cores{};
  if (sched_getaffinity(process_id, sizeof(allowed_cores), &allowed_cores) != 0) return;
  std::vector<pid_t> bound_thread_ids;
  cpu_set_t bound_cores{};
  visit_descendants(process_id, [&](pid_t descendant_id) {
    for (const pid_t thread_id : list_thread_ids(descendant_id)) {
      cpu_set_t cores{};
      if (sched_getaffinity(thread_id, sizeof(cores), &cores) != 0) continue;
      if (CPU_EQUAL(&cores, &allowed_cores)) continue;
      bound_thread_ids.push_back(thread_id);
      CPU_OR(&bound_cores, &bound_cores, &cores);
    }
  });
  if (CPU_EQUAL(&bound_cores, &allowed_cores)) return;
  for (const pid_t thread_id : bound_thread_ids)
    sched_setaffinity(thread_id, sizeof(allowed_cores), &allowed_cores);
}

ProcessTreeUsage measure_process_tree() {
  ProcessTreeUsage usage{.cpu_time_s =
                             get_cpu_time_s(RUSAGE_SELF) + get_cpu_time_s(RUSAGE_CHILDREN)};
  const auto add_process = [&usage](pid_t process_id) {
    usage.run_queue_time_s += 1e-9 * sum_process_fields(process_id, "schedstat", 1, 1);
    usage.resident_size_bytes +=
        sysconf(_SC_PAGESIZE) * static_cast<int64_t>(sum_process_fields(process_id, "statm", 1, 1));
  };
  add_process(getpid());
  visit_descendants(getpid(), [&](pid_t process_id) {
    add_process(process_id);
    // cutime and cstime, which unlike the clock count whole ticks.
    usage.cpu_time_s +=
        read_cpu_clock_s(process_id) +
        sum_process_fields(process_id, "stat", 13, 2) / static_cast<double>(sysconf(_SC_CLK_TCK));
  });
  return usage;
}

}  // namespace parareal
