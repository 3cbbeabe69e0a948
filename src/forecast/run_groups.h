// Bounds the time of a forecast, by letting one model stand for similar runs.
#pragma once

#include "forecast/run_model.h"

namespace parareal {

// Returns for each input the index of the one that stands for it: the longest of a group whose runs
// have the same rank and predecessor, and similar sizes and deadlines. Up to a few hundred inputs
// all stand for themselves, and so does any predecessor.
std::vector<size_t> group_similar_runs(std::span<const ForecastInput> inputs,
                                       std::span<const RunSize> sizes, int64_t now_ms);

}  // namespace parareal
