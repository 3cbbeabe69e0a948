// Turns the diagnostics of consecutive slices into means and snapshots.
#pragma once

#include <span>
#include <vector>

#include "scheme/output/output_plan.h"

namespace parareal {

struct OutputRecord {
  PlannedRecord period;  // With the samples of all slices.
  std::vector<double> values;
  double rounding_bound = 0;  // On the distance from the exact mean of the samples.
};

inline OutputRecord make_snapshot(int64_t step_index, std::vector<double> values) {
  return {{false, step_index, step_index, 1}, std::move(values)};
}

// Bounds the rounding error of a sum of `term_count` products or quotients, in any order, whose
// magnitudes add up to `magnitude_sum`. That of a mean is its samples' largest magnitude.
double compute_summation_bound(int64_t term_count, double magnitude_sum);

class RecordAssembler {
 public:
  // `problem` outlives the assembler. A slice that ends at `end_step_index` ends its period.
  // A mean that begins before `first_slice_index` lacks its earlier samples.
  explicit RecordAssembler(const pb::Problem& problem, int64_t end_step_index = INT64_MAX,
                           int first_slice_index = 0)
      : problem_(problem), end_step_index_(end_step_index), slice_index_(first_slice_index) {}

  // Takes the diagnostics of the next slice and returns the records that end in it.
  std::vector<OutputRecord> add_slice(std::span<const double> diagnostics);

 private:
  OutputRecord finish_mean();

  const pb::Problem& problem_;
  const int64_t end_step_index_;
  int slice_index_;
  OutputRecord sum_{};  // Of the current period; without values before its first sample.
  double max_magnitude_ = 0;
};

}  // namespace parareal
