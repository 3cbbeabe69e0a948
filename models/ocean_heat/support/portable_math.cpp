#include "ocean_heat/support/portable_math.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace parareal::ocean_heat {
namespace {

constexpr auto kInverseFactorials = [] {
  std::array<double, 22> values{1.0};
  double factorial = 1.0;  // Exact up to 22!.
  for (size_t order = 1; order < values.size(); ++order) {
    factorial *= static_cast<double>(order);
    values[order] = 1.0 / factorial;
  }
  return values;
}();

// The Taylor series of sin(2 pi turns), for |turns| <= 1/4.
double evaluate_sine_series(double turns) {
  const double angle = 2.0 * std::numbers::pi * turns;
  const double square = angle * angle;
  double sum = 0.0;
  for (int order = 21; order >= 1; order -= 2) sum = kInverseFactorials[order] - square * sum;
  return std::clamp(angle * sum, -1.0, 1.0);
}

}  // namespace

double compute_sine(double turns) {
  const double remainder = turns - std::rint(turns);
  const bool is_reflected = std::abs(remainder) > 0.25;
  return evaluate_sine_series(is_reflected ? std::copysign(0.5, remainder) - remainder : remainder);
}

double compute_cosine(double turns) {
  return evaluate_sine_series(0.25 - std::abs(turns - std::rint(turns)));
}

double compute_exponential(double exponent) {
  if (exponent < -700.0) return 0.0;
  // ln 2 = kLn2High + kLn2Low. kLn2High has 32 significant bits, so its product below is exact.
  constexpr double kLn2High = 0x1.62e42feep-1;
  constexpr double kLn2Low = 0x1.a39ef35793c76p-33;
  const double binary_exponent = std::rint(exponent * std::numbers::log2e);
  const double remainder = (exponent - binary_exponent * kLn2High) - binary_exponent * kLn2Low;
  double sum = 0.0;
  for (int order = 13; order >= 0; --order) sum = kInverseFactorials[order] + remainder * sum;
  return std::ldexp(sum, static_cast<int>(binary_exponent));
}

double compute_hyperbolic_tangent(double argument) {
  const double decay = compute_exponential(-2.0 * std::abs(argument));
  return std::copysign((1.0 - decay) / (1.0 + decay), argument);
}

}  // namespace parareal::ocean_heat
