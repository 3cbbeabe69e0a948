#include "scheme/output/chain_assembler.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scheme/output/interval.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

PeriodGrid make_period_grid(const pb::Problem& problem) {
  return {problem.output_request().means(), problem.output_plan().clock()};
}

// In steps if the model has no time.
double get_step_duration(const pb::Problem& problem) {
  const double duration_s = problem.output_plan().clock().step_duration_s();
  return duration_s > 0 ? duration_s : 1;
}

bool have_equal_sample_spacing(const pb::Problem& left, const pb::Problem& right) {
  const pb::OutputInterval& sampling = left.output_request().sampling();
  return format_interval(sampling) == format_interval(right.output_request().sampling()) &&
         (sampling.unit() != pb::OutputInterval::UNIT_STEP ||
          get_step_duration(left) == get_step_duration(right));
}

}  // namespace

ChainAssembler::ChainAssembler(std::vector<pb::Problem> problems)
    : problems_(std::move(problems)),
      assembler_(std::in_place, problems_.front(), get_last_step_index(0)) {}

std::vector<OutputRecord> ChainAssembler::add_slice(std::span<const double> diagnostics) {
  if (slice_index_ > 0 && get_end_step_index(problems_[run_index_], slice_index_ - 1) ==
                              get_last_step_index(run_index_)) {
    const pb::Problem& next_problem = problems_.at(++run_index_);
    assembler_.emplace(next_problem, get_last_step_index(run_index_));
    slice_index_ = 0;
  }
  const pb::Problem& problem = problems_[run_index_];
  std::vector<OutputRecord> records;
  for (OutputRecord& record : assembler_->add_slice(diagnostics)) {
    if (!record.period.is_mean) {
      records.push_back(std::move(record));
      continue;
    }
    if (!parts_.empty() && period_.end_step_index < record.period.end_step_index) {
      records.push_back(finish_mean());
    }
    period_ = extend_period(record.period);
    parts_.push_back({std::move(record), &problem});
  }
  const StepRange steps = get_step_range(problem, slice_index_++);
  if (!parts_.empty() && period_.end_step_index <= steps.first_step_index + steps.step_count) {
    records.push_back(finish_mean());
  }
  return records;
}

int64_t ChainAssembler::get_last_step_index(size_t run_index) const {
  if (run_index + 1 < problems_.size()) return problems_[run_index + 1].first_step_index();
  return problems_.back().first_step_index() + problems_.back().step_count();
}

bool ChainAssembler::shares_period_with_next_run(size_t run_index) const {
  if (run_index + 1 == problems_.size()) return false;
  const pb::Problem& problem = problems_[run_index];
  if (format_interval(problem.output_request().means()) !=
      format_interval(problems_[run_index + 1].output_request().means())) {
    return false;
  }
  const PeriodGrid grid = make_period_grid(problem);
  const int64_t step_index = get_last_step_index(run_index);
  return grid.find_period_index(step_index) == grid.find_period_index(step_index + 1);
}

// A neighbouring run may have no sample in its part of the period.
PlannedRecord ChainAssembler::extend_period(PlannedRecord period) const {
  int64_t& begin = period.begin_step_index;
  for (size_t index = run_index_; index > 0 && begin == problems_[index].first_step_index() &&
                                  shares_period_with_next_run(index - 1);
       --index) {
    const pb::Problem& earlier = problems_[index - 1];
    const PeriodGrid grid = make_period_grid(earlier);
    begin = std::max(grid.get_boundary(grid.find_period_index(begin)), earlier.first_step_index());
  }
  int64_t& end = period.end_step_index;
  for (size_t index = run_index_;
       end == get_last_step_index(index) && shares_period_with_next_run(index); ++index) {
    const pb::Problem& later = problems_[index + 1];
    const PeriodGrid grid = make_period_grid(later);
    end = std::min(grid.get_boundary(grid.find_period_index(end + 1) + 1),
                   get_last_step_index(index + 1));
  }
  return period;
}

// Equally spaced samples count equally, as in one run. Otherwise each part counts by its duration.
std::vector<double> ChainAssembler::list_weights() const {
  const bool is_equally_spaced = std::ranges::all_of(parts_, [&](const Part& part) {
    return have_equal_sample_spacing(*part.problem, *parts_.front().problem);
  });
  std::vector<double> weights;
  for (const auto& [mean, problem] : parts_) {
    const auto step_count =
        static_cast<double>(mean.period.end_step_index - mean.period.begin_step_index);
    weights.push_back(is_equally_spaced ? static_cast<double>(mean.period.sample_count)
                                        : step_count * get_step_duration(*problem));
  }
  const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= weight_sum;
  return weights;
}

OutputRecord ChainAssembler::finish_mean() {
  const std::vector<double> weights = list_weights();
  std::vector<Part> parts = std::exchange(parts_, {});
  OutputRecord& first = parts.front().mean;
  if (parts.size() == 1) return {period_, std::move(first.values), first.rounding_bound};

  OutputRecord mean{period_, std::vector<double>(first.values.size())};
  mean.period.sample_count = 0;
  double max_magnitude = 0;
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    const OutputRecord& part = parts[part_index].mean;
    for (size_t index = 0; index < mean.values.size(); ++index) {
      mean.values[index] += weights[part_index] * part.values[index];
      max_magnitude = std::max(max_magnitude, std::abs(part.values[index]));
    }
    mean.period.sample_count += part.period.sample_count;
    mean.rounding_bound = std::max(mean.rounding_bound, part.rounding_bound);
  }
  // Both the weights and the values are sums of parts.size() terms.
  mean.rounding_bound += compute_summation_bound(2 * std::ssize(parts) + 1, max_magnitude);
  return mean;
}

}  // namespace parareal
