// What the model's benchmarks share.
#pragma once

#include <cstdint>
#include <ctime>
#include <vector>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {

inline constexpr int64_t kSliceStepCount = 391;
inline constexpr int64_t kBenchmarkStepIndex =
    100000;  // Solvers take shorter steps early in a run.

inline CoarseSolverSet make_benchmark_solvers(Integrator& integrator) {
  return make_coarse_solvers(integrator, /*tolerance_k=*/1e-3, /*run_step_count=*/200000);
}

// A state at kBenchmarkStepIndex whose mixed layer has adjusted to that season.
inline std::vector<double> make_benchmark_state(const Problem& problem) {
  constexpr int64_t kSpinUpStepCount = 4 * kSliceStepCount;
  std::vector<double> state(problem.basin.grid.get_cell_count());
  problem.write_initial_state(state);
  Gang gang(problem.basin.grid);
  Integrator(problem.basin)
      .advance_fine(gang, state, kBenchmarkStepIndex - kSpinUpStepCount, kSpinUpStepCount);
  return state;
}

// The CPU time that the calling thread spends in function().
template <typename Function>
double measure_cpu_time_s(const Function& function) {
  const auto read_clock_s = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  };
  const double start_s = read_clock_s();
  function();
  return read_clock_s() - start_s;
}

}  // namespace parareal::ocean_heat
