#include "scheme/output/sampling.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "scheme/output/interval.h"
#include "scheme/output/output_plan.h"
#include "scheme/output/packing.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"

namespace parareal {
namespace {

constexpr int64_t kNoStepIndex = std::numeric_limits<int64_t>::max();

// sums += values. Returns max|values|. Independent lanes let the compiler vectorize the maximum.
double add_values(const double* __restrict values, int64_t count, double* __restrict sums) {
  std::array<double, 8> magnitudes{};
  const auto add_lanes = [&](int64_t offset, int64_t lane_count) {
    for (int64_t lane = 0; lane < lane_count; ++lane) {
      sums[offset + lane] += values[offset + lane];
      magnitudes[lane] = std::max(magnitudes[lane], std::abs(values[offset + lane]));
    }
  };
  int64_t offset = 0;
  for (; offset + std::ssize(magnitudes) <= count; offset += std::ssize(magnitudes)) {
    add_lanes(offset, std::ssize(magnitudes));
  }
  add_lanes(offset, count - offset);
  return std::ranges::max(magnitudes);
}

class SliceSampler {
 public:
  SliceSampler(const pb::Problem& problem, int slice_index, std::vector<RegionSegment> segments)
      : max_value_(problem.output_request().is_float32() ? std::numeric_limits<float>::max()
                                                         : std::numeric_limits<double>::max()),
        steps_(get_step_range(problem, slice_index)),
        sampling_(problem.output_request().sampling(), problem.output_plan().clock()),
        segments_(std::move(segments)),
        record_size_(count_segment_values(segments_)),
        records_(list_planned_records(problem, slice_index)),
        mean_count_(std::ranges::count_if(records_, &PlannedRecord::is_mean)),
        samples_every_step_(mean_count_ > 0 &&
                            get_min_step_count(problem.output_request().sampling(),
                                               problem.output_plan().clock()) == 1),
        snapshot_index_(mean_count_) {
    // -0.0 + x is x for every x, so a snapshot keeps the sign of a zero.
    if (!records_.empty()) diagnostics_.assign(records_.size() * record_size_ + 1, -0.0);
  }

  Result<std::vector<double>> run_slice(std::span<double> state,
                                        const StepFunction& advance_state) && {
    const int64_t end = steps_.first_step_index + steps_.step_count;
    int64_t step_index = steps_.first_step_index;
    if (samples_every_step_) {
      RETURN_IF_ERROR(advance_state(
          state, step_index, steps_.step_count, [&](std::span<const double> step_state) {
            const int64_t sample_index = find_sample_step_index(step_index);
            record_step(++step_index, sample_index, step_state);
          }));
    }
    while (step_index < end) {
      const int64_t sample_step_index = find_sample_step_index(step_index);
      const int64_t next = std::min({sample_step_index, get_snapshot_step_index(), end});
      RETURN_IF_ERROR(advance_state(state, step_index, next - step_index, nullptr));
      step_index = next;
      record_step(step_index, sample_step_index, state);
    }
    if (!diagnostics_.empty()) diagnostics_.back() = max_magnitude_;
    if (is_within_range(diagnostics_, {-max_value_, max_value_})) return std::move(diagnostics_);
    return make_error(ErrorCode::kModelFailure,
                      "a sum or snapshot of [output] is not finite or exceeds {:g}, the limit of "
                      "output.precision",
                      max_value_);
  }

 private:
  void record_step(int64_t step_index, int64_t sample_step_index, std::span<const double> state) {
    if (step_index == sample_step_index) {
      add_sample(mean_index_, state);
      if (--records_[mean_index_].sample_count == 0) ++mean_index_;
    }
    if (step_index == get_snapshot_step_index()) add_sample(snapshot_index_++, state);
  }

  int64_t find_sample_step_index(int64_t step_index) const {
    if (mean_index_ == mean_count_) return kNoStepIndex;
    return sampling_.get_midpoint(sampling_.find_next_midpoint_index(step_index));
  }

  int64_t get_snapshot_step_index() const {
    return snapshot_index_ < records_.size() ? records_[snapshot_index_].end_step_index
                                             : kNoStepIndex;
  }

  void add_sample(size_t record_index, std::span<const double> state) {
    double* sums = &diagnostics_[record_index * record_size_];
    for (const RegionSegment& segment : segments_) {
      max_magnitude_ = std::max(
          max_magnitude_, add_values(&state[segment.state_offset], segment.value_count, sums));
      sums += segment.value_count;
    }
  }

  const double max_value_;
  const StepRange steps_;
  const PeriodGrid sampling_;
  const std::vector<RegionSegment> segments_;
  const size_t record_size_;
  std::vector<PlannedRecord> records_;  // Each mean counts its remaining samples.
  const size_t mean_count_;
  const bool samples_every_step_;
  size_t mean_index_ = 0;
  size_t snapshot_index_;
  std::vector<double> diagnostics_;
  double max_magnitude_ = 0;
};

}  // namespace

Result<std::vector<double>> advance_and_sample(const pb::Problem& problem, int slice_index,
                                               std::span<double> state,
                                               const StepFunction& advance_state) {
  Result<std::vector<double>> values =
      SliceSampler(problem, slice_index, list_segments(problem.output_plan().boxes()))
          .run_slice(state, advance_state);
  RETURN_IF_ERROR(values);
  return pack_diagnostics(problem, *std::move(values));
}

Result<std::vector<double>> advance_and_sample_tile(const pb::Problem& problem, int slice_index,
                                                    const PararealTiling& tiling,
                                                    const PararealTile& tile,
                                                    std::span<double> tile_state,
                                                    const StepFunction& advance_state) {
  return SliceSampler(problem, slice_index,
                      clip_segments(list_segments(problem.output_plan().boxes()), tiling, tile))
      .run_slice(tile_state, advance_state);
}

Result<void> insert_tile_diagnostics(const pb::Problem& problem, const PararealTiling& tiling,
                                     const PararealTile& tile,
                                     std::span<const double> tile_diagnostics,
                                     std::span<double> diagnostics) {
  const RegionBoxes& boxes = problem.output_plan().boxes();
  const std::vector<RegionSegment> segments = clip_segments(list_segments(boxes), tiling, tile);
  const int64_t record_size = count_region_values(boxes);
  const int64_t record_count = (std::ssize(diagnostics) - 1) / record_size;
  const int64_t expected_count = record_count * count_segment_values(segments) + 1;
  if (std::ssize(tile_diagnostics) != expected_count) {
    return make_error(ErrorCode::kDataLoss, "its diagnostics have value_count={}; expected {}",
                      tile_diagnostics.size(), expected_count);
  }
  const double* source = tile_diagnostics.data();
  for (int64_t record_index = 0; record_index < record_count; ++record_index) {
    for (const RegionSegment& segment : segments) {
      std::copy_n(source, segment.value_count,
                  &diagnostics[record_index * record_size + segment.region_offset]);
      source += segment.value_count;
    }
  }
  diagnostics.back() = std::max(diagnostics.back(), tile_diagnostics.back());
  return {};
}

}  // namespace parareal
