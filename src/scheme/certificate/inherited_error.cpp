#include "scheme/certificate/inherited_error.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

constexpr double kMaxBound = std::numeric_limits<double>::max();  // JSON has no infinity.

}  // namespace

std::vector<double> compute_total_error_bounds(const pb::Problem& problem, double inherited_bound,
                                               std::span<const pb::Certificate> certificates) {
  std::vector<double> bounds;
  double bound = inherited_bound;
  for (const pb::Certificate& certificate : certificates) {
    const GrowthBound growth = get_growth_bound(problem, certificate.slice_index());
    bound = inherited_bound == 0
                ? certificate.error_bound()
                : std::min(kMaxBound, compute_error_bound(growth, bound, certificate.jump()));
    bounds.push_back(bound);
  }
  return bounds;
}

double convert_error_bound(double bound, const pb::Problem& source, const pb::Problem& target) {
  // A single variable is named only by the problems that have a tolerance for it.
  double factor = source.state_variables().empty() && target.variable_tolerances().empty() ? 1 : 0;
  const auto add_variable = [&](const std::string& name) {
    factor = std::max(factor, get_variable_scale(source, name) / get_variable_scale(target, name));
  };
  for (const pb::StateVariable& variable : source.state_variables()) add_variable(variable.name());
  for (const pb::VariableTolerance& entry : target.variable_tolerances())
    add_variable(entry.name());
  // `factor` is a power of two, so only a subnormal product is rounded.
  const double product = std::min(kMaxBound, bound * factor);
  return product / factor < bound ? std::nextafter(product, kMaxBound) : product;
}

}  // namespace parareal
