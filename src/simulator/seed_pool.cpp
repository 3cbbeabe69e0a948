#include "simulator/seed_pool.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <map>

#include "simulator/test_jobs.h"

namespace parareal::simulator {
namespace {

constexpr int kMaxProcessCount = 1024;
constexpr int kRestartExitCode = 75;

// Lives in memory that the parent and its children share.
struct SharedProgress {
  std::atomic<uint64_t> next_seed_offset;
  std::atomic<int64_t> seed_count;
  std::atomic<int64_t> failure_count;
  std::atomic<int64_t> event_count;
  std::atomic<int64_t> simulated_s;
  std::array<std::atomic<uint64_t>, kMaxProcessCount> current_seeds;
};

void report_failure(SharedProgress& progress, uint64_t seed, const std::string& message) {
  ++progress.failure_count;
  fmt::print("seed {}: {}\n", seed, message);
  std::fflush(stdout);
}

[[noreturn]] void run_child(const SeedRange& range, const SeedRunner& runner,
                            SharedProgress& progress, int process_index) {
  while (progress.failure_count < range.max_failure_count) {
    const uint64_t offset = progress.next_seed_offset++;
    if (offset >= range.seed_count) break;
    const uint64_t seed = range.first_seed + offset;
    progress.current_seeds[process_index] = seed;
    ++progress.seed_count;
    alarm(range.seed_timeout_s);
    const SeedResult result = runner(seed);
    progress.event_count += result.event_count;
    progress.simulated_s += std::llround(result.simulated_s);
    if (result.violation) report_failure(progress, seed, *result.violation);
    if (range.forks_per_seed) _exit(kRestartExitCode);
  }
  _exit(0);
}

}  // namespace

SeedTotals run_seed_range(const SeedRange& range, const SeedRunner& runner) {
  // Built once here, and inherited by every child.
  get_problem_catalog();
  void* memory = mmap(nullptr, sizeof(SharedProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "mmap failed: {}", std::strerror(errno));
  SharedProgress& progress = *new (memory) SharedProgress{};

  std::map<pid_t, int> process_indexes;
  const auto start_child = [&](int process_index) {
    const pid_t pid = fork();
    CHECK(pid >= 0, "fork failed: {}", std::strerror(errno));
    if (pid == 0) run_child(range, runner, progress, process_index);
    process_indexes[pid] = process_index;
  };
  for (int index = 0; index < std::min(range.process_count, kMaxProcessCount); ++index) {
    start_child(index);
  }
  int status = 0;
  for (pid_t pid = wait(&status); pid > 0; pid = wait(&status)) {
    if (WIFEXITED(status) && WEXITSTATUS(status) == 0) continue;
    const int process_index = process_indexes.at(pid);
    if (!WIFEXITED(status) || WEXITSTATUS(status) != kRestartExitCode) {
      report_failure(progress, progress.current_seeds[process_index],
                     WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "abnormal exit");
    }
    start_child(process_index);
  }
  const SeedTotals totals{progress.seed_count, progress.failure_count, progress.event_count,
                          progress.simulated_s};
  munmap(memory, sizeof(SharedProgress));
  return totals;
}

}  // namespace parareal::simulator
