#include "scheme/certificate/certificate.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The exact result of one operation lies strictly between the neighbours of its nearest double.
double round_up(double nearest) { return std::nextafter(nearest, kInfinity); }
double round_down(double nearest) { return std::nextafter(nearest, -kInfinity); }

// A predecessor's bound E >= 0 for which compute_error_bound(growth, E, 0) <= budget. Each line
// inverts one rounded operation of compute_error_bound: its exact result stays at or below a
// double, so the nearest result does too, and round_up adds one neighbour.
double invert_error_bound(const GrowthBound& growth, double budget) {
  const double product = round_down(round_down(budget) - growth.rounding_bound);
  const double sum = round_down(round_down(product) / growth.lipschitz_bound);
  const double predecessor_bound = round_down(sum);
  return predecessor_bound > 0 ? predecessor_bound : 0;
}

}  // namespace

GrowthBound get_growth_bound(const pb::Problem& problem, int slice_index) {
  const pb::ErrorBounds& bounds = problem.error_bounds();
  if (slice_index >= std::min(bounds.lipschitz_bounds_size(), bounds.rounding_bounds_size())) {
    return {kInfinity, kInfinity};
  }
  return {bounds.lipschitz_bounds(slice_index), bounds.rounding_bounds(slice_index)};
}

double get_budget(const pb::Problem& problem, int slice_index) {
  const pb::ErrorBounds& bounds = problem.error_bounds();
  return slice_index < bounds.budgets_size() ? bounds.budgets(slice_index) : 0;
}

double compute_jump(double distance) { return round_up(distance); }

double compute_error_bound(const GrowthBound& growth, double predecessor_bound, double jump) {
  if (predecessor_bound == 0 && jump == 0) return 0;
  const double start_bound = round_up(predecessor_bound + jump);
  return round_up(round_up(growth.lipschitz_bound * start_bound) + growth.rounding_bound);
}

bool contradicts_growth_bound(const GrowthBound& growth, double jump, double output_distance) {
  return round_down(output_distance) > compute_error_bound(growth, 0, jump);
}

std::vector<double> compute_budgets(std::span<const GrowthBound> growth_bounds,
                                    std::span<const double> cumulative_tolerances) {
  std::vector<double> budgets(cumulative_tolerances.begin(), cumulative_tolerances.end());
  for (size_t index = budgets.size() - 1; index > 0; --index) {
    budgets[index - 1] =
        std::min(budgets[index - 1], invert_error_bound(growth_bounds[index], budgets[index]));
  }
  return budgets;
}

}  // namespace parareal
