#include "cli/support/parallel.h"

#include "cli/support/interrupt.h"

namespace parareal::cli {

Result<void> run_in_parallel(int count, int thread_count,
                             const std::function<Result<void>(int index)>& function) {
  RETURN_IF_ERROR(run_parallel_loop(count, thread_count, [&](int index) -> Result<void> {
    RETURN_IF_ERROR(function(index));
    return check_interrupt();
  }));
  return check_interrupt();
}

}  // namespace parareal::cli
