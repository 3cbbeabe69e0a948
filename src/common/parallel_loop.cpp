#include "common/parallel_loop.h"

#include <sched.h>

#include <atomic>
#include <future>
#include <vector>

namespace parareal {

int get_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Result<void> run_parallel_loop(int count, int thread_count,
                               const std::function<Result<void>(int index)>& function) {
  std::atomic<int> next_index = 0;
  const auto run_thread = [&]() -> Result<void> {
    for (int index = next_index++; index < count; index = next_index++) {
      if (Result<void> result = function(index); !result) {
        next_index = count;
        return result;
      }
    }
    return {};
  };
  std::vector<std::future<Result<void>>> threads(std::min(count, thread_count));
  const std::launch policy = threads.size() == 1 ? std::launch::deferred : std::launch::async;
  for (auto& thread : threads) thread = std::async(policy, run_thread);
  Result<void> loop_result;
  for (auto& thread : threads) {
    if (Result<void> result = thread.get(); loop_result) loop_result = std::move(result);
  }
  return loop_result;
}

}  // namespace parareal
