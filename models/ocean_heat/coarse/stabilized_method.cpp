#include "ocean_heat/coarse/stabilized_method.h"

#include <array>
#include <complex>

#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

// Gegenbauer parameters, from a disc-shaped stability region (the strong stability preserving
// methods) to a long, thin one. Smaller ones hardly damp the fast modes.
constexpr std::array kShapes = {1e6, 24.0, 12.0, 6.0, 3.0, 1.5};
constexpr int kBoundaryPointCount = 32;

// Stage j is the normalized Gegenbauer polynomial P_j(1 + substep * z). The substep and the weight
// match the first three terms of (1 + z)^step_count.
StabilizedMethod make_method(double step_count, int stage_count, double shape) {
  const auto compute_derivative = [shape](int degree) {  // P'(1)
    return degree * (degree + 2 * shape) / (2 * shape + 1);
  };
  const double derivative_ratio =  // P''(1) / P'(1)
      (stage_count - 1) * (stage_count + 2 * shape + 1) / (2 * shape + 3);
  StabilizedMethod method;
  method.substep = (step_count - 1) / derivative_ratio;
  method.weight = step_count / (method.substep * compute_derivative(stage_count));
  for (int degree = 0; degree < stage_count; ++degree) {
    method.stages.push_back(
        {.time = method.substep * compute_derivative(degree),
         .euler_weight = degree == 0 ? 1 : 2 * (degree + shape) / (degree + 2 * shape)});
  }
  return method;
}

std::array<std::complex<double>, kBoundaryPointCount> make_half_circle() {
  std::array<std::complex<double>, kBoundaryPointCount> points;
  for (int index = 0; index < kBoundaryPointCount; ++index) {
    const double turns = 0.5 * (index + 1) / kBoundaryPointCount;
    points[index] = {compute_cosine(turns), compute_sine(turns)};
  }
  return points;
}

// Tests the boundary of the ellipse that holds the operator's Fourier symbol.
bool is_stable(const StabilizedMethod& method, double advection_rate, double diffusion_rate) {
  const double rate = advection_rate + diffusion_rate;
  if (method.substep * rate > 1) return false;
  static const auto kPoints = make_half_circle();
  for (const std::complex<double>& point : kPoints) {
    const std::complex eigenvalue(rate * (point.real() - 1), advection_rate * point.imag());
    const std::complex<double> growth = method.integrate_scalar(
        std::complex(1.0), [&](size_t, std::complex<double> value) { return eigenvalue * value; });
    if (growth.real() * growth.real() + growth.imag() * growth.imag() > 1) return false;
  }
  return true;
}

}  // namespace

StabilizedMethod choose_stabilized_method(int64_t step_count, double advection_rate,
                                          double diffusion_rate) {
  for (int stage_count = 2; stage_count < step_count; ++stage_count) {
    for (const double shape : kShapes) {
      StabilizedMethod method = make_method(static_cast<double>(step_count), stage_count, shape);
      if (is_stable(method, advection_rate, diffusion_rate)) return method;
    }
  }
  StabilizedMethod fine_steps{.stages = {}, .substep = 1, .weight = 1};
  for (int64_t index = 0; index < step_count; ++index) {
    fine_steps.stages.push_back({.time = static_cast<double>(index), .euler_weight = 1});
  }
  return fine_steps;
}

}  // namespace parareal::ocean_heat
