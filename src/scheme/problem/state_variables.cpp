#include "scheme/problem/state_variables.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "common/check.h"
#include "scheme/problem/state_algebra.h"

namespace parareal {

double get_variable_scale(const pb::Problem& problem, std::string_view name) {
  if (problem.tolerance() == 0) return 1;
  for (const pb::VariableTolerance& variable : problem.variable_tolerances()) {
    if (variable.name() != name) continue;
    const double scale =
        std::ldexp(1.0, std::ilogb(variable.tolerance()) - std::ilogb(problem.tolerance()));
    return scale * problem.tolerance() <= variable.tolerance() ? scale : scale / 2;
  }
  return 1;
}

std::vector<VariableSpan> list_variable_spans(const pb::Problem& problem, int64_t value_count) {
  if (problem.state_variables().empty()) return {{0, value_count, 1}};
  std::vector<VariableSpan> spans;
  int64_t offset = 0;
  for (const pb::StateVariable& variable : problem.state_variables()) {
    const int64_t count = std::reduce(variable.shape().begin(), variable.shape().end(), int64_t{1},
                                      std::multiplies());
    spans.push_back({offset, count, get_variable_scale(problem, variable.name())});
    offset += count;
  }
  CHECK(offset == value_count, "the variables have {} values; expected {}", offset, value_count);
  return spans;
}

double compute_weighted_distance(const pb::Problem& problem, std::span<const double> left,
                                 std::span<const double> right) {
  CHECK(left.size() == right.size(), "states have {} and {} values", left.size(), right.size());
  double max_distance = 0;
  for (const VariableSpan& variable : list_variable_spans(problem, std::ssize(left))) {
    const double distance =
        compute_distance(variable.select_values(left), variable.select_values(right));
    if (std::isnan(distance)) return distance;
    max_distance = std::max(max_distance, distance / variable.scale);
  }
  return max_distance;
}

}  // namespace parareal
