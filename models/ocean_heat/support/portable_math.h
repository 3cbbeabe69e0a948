// Elementary functions built from correctly rounded IEEE 754 operations. libm selects an
// implementation per CPU and changes between releases, so its results are not reproducible.
#pragma once

namespace parareal::ocean_heat {

// sin(2 pi turns) and cos(2 pi turns), within 1e-15 and never outside [-1, 1].
double compute_sine(double turns);
double compute_cosine(double turns);

// e^exponent for exponent <= 700, with a relative error under 1e-15; 0 for exponent < -700.
double compute_exponential(double exponent);

// Within 1e-15.
double compute_hyperbolic_tangent(double argument);

}  // namespace parareal::ocean_heat
