// Element-wise operations on states of equal length.
#pragma once

#include <limits>
#include <span>

#include "scheme/scheme.pb.h"

namespace parareal {

struct ValueRange {
  double minimum = std::numeric_limits<double>::lowest();
  double maximum = std::numeric_limits<double>::max();
};

// max|left - right|, each difference rounded to nearest. NaN if any difference is NaN.
double compute_distance(std::span<const double> left, std::span<const double> right);

// max|values|. NaN if any value is NaN.
double compute_max_magnitude(std::span<const double> values);

// False if any value is NaN. With the default range, tests that all values are finite.
bool is_within_range(std::span<const double> state, ValueRange range = {});

void clamp_state(std::span<double> state, ValueRange range);

// state += current - previous. Equal values leave `state` as it is: -0.0 + 0.0 would be +0.0.
void add_difference(std::span<double> state, std::span<const double> current,
                    std::span<const double> previous);

pb::Blob describe_blob(std::span<const double> values);

}  // namespace parareal
