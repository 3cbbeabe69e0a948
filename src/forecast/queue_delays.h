// The effect of the limit on started runs.
#pragma once

#include "forecast/run_model.h"

namespace parareal {

// Returns for each input the earliest time at which the queue lets its last run end; 0 for one that
// need not wait. Runs start in the order of protocol/queue/start_order.h, each when another ends.
std::vector<double> compute_earliest_ends_s(std::span<const ForecastInput> inputs,
                                            std::span<const RunSize> sizes, int slot_count,
                                            int64_t now_ms);

}  // namespace parareal
