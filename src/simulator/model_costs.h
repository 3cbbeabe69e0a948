// The costs of a simulated model that it does not declare. They change no result.
#pragma once

#include <functional>

#include "protocol/core/environment.h"

namespace parareal::simulator {

// Every simulated state is split as a square grid with this many columns per side.
inline constexpr int kSimulatedGridSize = 200;

// The default is a model that costs the same everywhere and always, and is created at once.
struct ModelCosts {
  // Takes y and x in [0, 1). Only ratios matter.
  std::function<double(double y, double x)> get_column_cost = [](double, double) { return 1; };
  // Multiplies the job's step cost.
  std::function<double(int slice_index)> get_slice_factor = [](int) { return 1; };
  Duration create_duration{};
};

}  // namespace parareal::simulator
