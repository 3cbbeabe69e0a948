// Runge-Kutta-Gegenbauer methods that reproduce repeated Euler steps to second order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace parareal::ocean_heat {

// Times are in fine steps. With E(Y, t) = Y + substep * f(Y, t) and Y[-1] = Y[0] = the start state,
//   Y[j + 1] = Y[j - 1] + stages[j].euler_weight * (E(Y[j], stages[j].time) - Y[j - 1]),
// and the result is Y[0] + weight * (Y[stage count] - Y[0]).
struct StabilizedMethod {
  struct Stage {
    double time;
    double euler_weight;
  };

  // The result of a scalar problem, where compute_slope(j, Y[j]) returns f in stage j.
  template <typename Value, typename Function>
  Value integrate_scalar(Value start, const Function& compute_slope) const {
    Value previous = start;
    Value current = start;
    for (size_t index = 0; index < stages.size(); ++index) {
      const Value euler = current + substep * compute_slope(index, current);
      const Value next = previous + stages[index].euler_weight * (euler - previous);
      previous = current;
      current = next;
    }
    return start + weight * (current - start);
  }

  std::vector<Stage> stages;
  double substep;
  double weight;
};

// The method for `step_count` >= 1 fine steps with the fewest stages that is stable for upwind
// advection and diffusion whose coefficient sums per fine step are at most the given rates.
StabilizedMethod choose_stabilized_method(int64_t step_count, double advection_rate,
                                          double diffusion_rate);

}  // namespace parareal::ocean_heat
