// Halves the diagnostics of a job with precision = "float32". Other jobs' are left as they are.
#pragma once

#include <span>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// Rounds all values but the last to float32, two in each double, with a zero after an odd count.
std::vector<double> pack_diagnostics(const pb::Problem& problem, std::vector<double> values);

// sums += the values of one record of packed `diagnostics`.
void add_packed_record(const pb::Problem& problem, std::span<const double> diagnostics,
                       int64_t record_index, std::span<double> sums);
std::vector<double> unpack_record(const pb::Problem& problem, std::span<const double> diagnostics,
                                  int64_t record_index);

// What packing adds to the error of a mean or snapshot with samples of at most `max_magnitude`.
double compute_packing_bound(const pb::Problem& problem, double max_magnitude);

}  // namespace parareal
