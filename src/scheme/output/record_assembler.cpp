#include "scheme/output/record_assembler.h"

#include <algorithm>
#include <limits>

#include "scheme/output/packing.h"
#include "scheme/problem/problem.h"

namespace parareal {

// The error is at most n u / (1 - n u) times the magnitudes, with u = epsilon / 2 (Higham, Accuracy
// and Stability of Numerical Algorithms, 3.1), plus half a subnormal for each underflow. Since
// n u < 2^-13, twice n u also covers the rounding of this formula.
double compute_summation_bound(int64_t term_count, double magnitude_sum) {
  using Limits = std::numeric_limits<double>;
  return static_cast<double>(term_count) *
         (Limits::epsilon() * magnitude_sum + 2 * Limits::denorm_min());
}

std::vector<OutputRecord> RecordAssembler::add_slice(std::span<const double> diagnostics) {
  CHECK(std::ssize(diagnostics) == count_diagnostic_values(problem_, slice_index_),
        "slice_index={} has {} diagnostic values", slice_index_, diagnostics.size());
  std::vector<OutputRecord> records;
  int64_t record_count = 0;
  for (PlannedRecord part : list_planned_records(problem_, slice_index_)) {
    part.end_step_index = std::min(part.end_step_index, end_step_index_);
    const int64_t record_index = record_count++;
    if (!part.is_mean) {
      records.push_back({part, unpack_record(problem_, diagnostics, record_index),
                         compute_packing_bound(problem_, diagnostics.back())});
      continue;
    }
    if (!sum_.values.empty() && sum_.period.end_step_index != part.end_step_index) {
      records.push_back(finish_mean());
    }
    if (sum_.values.empty()) {
      sum_ = {part, unpack_record(problem_, diagnostics, record_index)};
    } else {
      add_packed_record(problem_, diagnostics, record_index, sum_.values);
      sum_.period.sample_count += part.sample_count;
    }
    max_magnitude_ = std::max(max_magnitude_, diagnostics.back());
  }
  const StepRange steps = get_step_range(problem_, slice_index_++);
  if (!sum_.values.empty() &&
      sum_.period.end_step_index <= steps.first_step_index + steps.step_count) {
    records.push_back(finish_mean());
  }
  return records;
}

OutputRecord RecordAssembler::finish_mean() {
  OutputRecord mean = std::exchange(sum_, {});
  const int64_t sample_count = mean.period.sample_count;
  for (double& value : mean.values) value /= static_cast<double>(sample_count);
  mean.rounding_bound = compute_summation_bound(sample_count, max_magnitude_) +
                        compute_packing_bound(problem_, max_magnitude_);
  max_magnitude_ = 0;
  return mean;
}

}  // namespace parareal
