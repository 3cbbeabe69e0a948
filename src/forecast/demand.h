// The solve slots that a set of runs can use, whatever the cluster has at present.
#pragma once

#include <vector>

#include "forecast/forecast.h"

namespace parareal {

struct Demand {
  int usable_slot_count = 0;     // More would be idle. A run that awaits another one adds none.
  std::vector<int> slot_counts;  // The part of each input.
  int max_slots_per_solve = 0;
  // The makespan with the usable slots. Absent if a run is neither timed nor sampled.
  std::optional<double> min_duration_s;
  // The fewest slots with which all runs end within `timeout_s`. Absent if no count is known to.
  // An untimed run counts as an average one, since a long queue takes minutes to sample.
  std::optional<int> required_slot_count;
};

// The other parameters are those of compute_forecast.
Demand estimate_demand(std::span<const ForecastInput> inputs, const CostSnapshot& costs,
                       int storage_node_count, std::optional<double> timeout_s = std::nullopt);

}  // namespace parareal
