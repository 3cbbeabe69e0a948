// The named variables of a state, and the weighted max norm in which its errors are measured.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// The consecutive values of one variable in a state.
struct VariableSpan {
  int64_t offset;
  int64_t value_count;
  double scale;

  std::span<const double> select_values(std::span<const double> state) const {
    return state.subspan(offset, value_count);
  }
};

// The largest power of two s with s * tolerance <= tolerances.NAME. It is 1 if the job has no such
// key or a tolerance of 0. `problem` has passed validate_problem.
double get_variable_scale(const pb::Problem& problem, std::string_view name);

// The variables of a state of `value_count` values, in order. `problem` is complete.
std::vector<VariableSpan> list_variable_spans(const pb::Problem& problem, int64_t value_count);

// The maximum over the variables of compute_distance / scale. NaN if any difference is NaN.
double compute_weighted_distance(const pb::Problem& problem, std::span<const double> left,
                                 std::span<const double> right);

}  // namespace parareal
