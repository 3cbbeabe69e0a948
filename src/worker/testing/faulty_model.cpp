// The model "faulty", for tests. Each fine step adds 1 to both values of its state.
//
//   fault = "none"    or what every fine solve does first: "crash", "exit", "hang", "print", or
//                     "fork", which hangs together with a child process; "crash-on-create";
//                     "hang-on-create"; "status", "reject" or "nan", which it returns;
//                     "fork-loop", which forks without end and then creates pid_file each time;
//                     "wait", which creates pid_file and waits until it is removed;
//                     "leak", which creates the file "leaked" in TMPDIR and hangs;
//                     "exit-with-thread-count", whose exit code is OMP_NUM_THREADS;
//                     "read", which fails unless two threads read 1 from "forcing.part1"
//   pid_file = ""     where "fork" writes the child's process ID
#include <parareal/model.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <string>
#include <vector>

namespace {

std::string fault;
std::string pid_file;
PararealConfig job_config;

[[noreturn]] void fork_repeatedly() {
  static const std::vector<char> memory(20 << 20, 1);  // Its page tables lengthen each fork.
  while (true) {
    const pid_t child_process_id = fork();
    if (child_process_id == 0) _exit(0);
    waitpid(child_process_id, nullptr, 0);
    if (std::filesystem::exists(pid_file)) continue;
    std::ofstream(pid_file + ".partial") << getpid();
    std::filesystem::rename(pid_file + ".partial", pid_file);
  }
}

void start_child() {
  const pid_t child_process_id = fork();
  if (child_process_id == 0) return;
  std::ofstream(pid_file + ".partial") << child_process_id;
  std::filesystem::rename(pid_file + ".partial", pid_file);
}

void wait_for_pid_file_removal() {
  constexpr useconds_t kPollIntervalUs = 1000;
  std::ofstream(pid_file) << getpid();
  while (std::filesystem::exists(pid_file)) usleep(kPollIntervalUs);
}

double read_part() {
  double value = 0;
  job_config.read_input(job_config.input_store, "forcing.part1", &value);
  return value;
}

int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** /*instance*/) {
  fault = config->get_text(config, "fault", "none");
  pid_file = config->get_text(config, "pid_file", "");
  if (fault == "crash-on-create") std::raise(SIGKILL);
  while (fault == "hang-on-create") pause();
  job_config = *config;
  config->read_input(config->input_store, "forcing.part1", nullptr);
  info->value_count = 2;
  return 0;
}

int32_t write_initial_state(void* /*instance*/, double* state) {
  state[0] = state[1] = 0;
  return 0;
}

int32_t advance_fine(void* /*instance*/, double* state, int64_t /*first_step_index*/,
                     int64_t step_count) {
  if (fault == "crash") std::raise(SIGKILL);  // Other signals would leave core dumps.
  if (fault == "status") return 1;
  if (fault == "reject") return PARAREAL_REJECTED;
  if (fault == "nan") state[0] = std::nan("");
  if (fault == "exit") std::_Exit(7);
  if (const char* count = std::getenv("OMP_NUM_THREADS");
      count != nullptr && fault == "exit-with-thread-count")
    std::_Exit(std::stoi(count));
  if (fault == "print") dprintf(STDOUT_FILENO, "faulty model: a line on standard output\n");
  if (fault == "fork") start_child();
  if (fault == "fork-loop") fork_repeatedly();
  if (fault == "wait") wait_for_pid_file_removal();
  if (fault == "leak") std::ofstream(std::filesystem::temp_directory_path() / "leaked") << "state";
  if (fault == "read") {
    std::future<double> other_value = std::async(std::launch::async, read_part);
    if (read_part() != 1 || other_value.get() != 1) return 1;
  }
  while (fault == "hang" || fault == "fork" || fault == "leak") pause();
  state[0] += static_cast<double>(step_count);
  state[1] += static_cast<double>(step_count);
  return 0;
}

}  // namespace

const PararealModel* parareal_get_model() {
  static const PararealModel model = [] {
    PararealModel table{};
    table.abi_version = PARAREAL_MODEL_ABI_VERSION;
    table.name = "faulty";
    table.version = "3";
    table.create = create_model;
    table.write_initial_state = write_initial_state;
    table.advance_fine = advance_fine;
    return table;
  }();
  return &model;
}
