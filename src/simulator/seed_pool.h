// Runs a range of seeds in child processes, so that a failed CHECK or a hang costs only its seed.
#pragma once

#include <cstdint>
#include <functional>

#include "simulator/seed_run.h"

namespace parareal::simulator {

struct SeedRange {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1000;
  int process_count = 1;
  unsigned seed_timeout_s = 60;
  // Each seed starts from the calling process's memory, which the runner may then modify.
  bool forks_per_seed = false;
  int64_t max_failure_count = 100;  // No further seed starts after this many have failed.
};

struct SeedTotals {
  int64_t seed_count = 0;
  int64_t failure_count = 0;
  int64_t event_count = 0;
  int64_t simulated_s = 0;
};

using SeedRunner = std::function<SeedResult(uint64_t seed)>;

// Prints one line for each failed seed. The calling process has no other thread or child.
SeedTotals run_seed_range(const SeedRange& range, const SeedRunner& runner);

}  // namespace parareal::simulator
