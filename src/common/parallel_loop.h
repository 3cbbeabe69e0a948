#pragma once

#include <functional>

#include "common/result.h"

namespace parareal {

// The cores that this process may use.
int get_core_count();

// Calls `function` for each index in [0, count), which the threads take in ascending order. Stops
// at the first error and returns it. A single thread is the calling one.
Result<void> run_parallel_loop(int count, int thread_count,
                               const std::function<Result<void>(int index)>& function);

}  // namespace parareal
