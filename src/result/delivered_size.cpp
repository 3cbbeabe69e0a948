#include "result/delivered_size.h"

#include <algorithm>

#include "result/job_result.h"
#include "scheme/output/interval.h"
#include "scheme/output/region.h"

namespace parareal {
namespace {

// From the grids' indexes, so that the time does not depend on the count. Every whole period of
// the means is assumed to have a sample.
int64_t count_records(const pb::Problem& problem) {
  const pb::OutputRequest& request = problem.output_request();
  const pb::OutputClock& clock = problem.output_plan().clock();
  const int64_t begin = problem.first_step_index();
  const int64_t end = begin + problem.step_count();
  int64_t record_count = 0;
  if (request.has_snapshots()) {
    const PeriodGrid grid(request.snapshots(), clock);
    record_count += grid.find_period_index(end + 1) - grid.find_period_index(begin + 1);
  }
  if (!request.has_means()) return record_count;
  const PeriodGrid means(request.means(), clock);
  const PeriodGrid samples(request.sampling(), clock);
  const int64_t first_index = means.find_period_index(begin + 1);
  const int64_t last_index = means.find_period_index(end);
  const auto lacks_sample = [&](int64_t index) {
    return samples.find_next_midpoint_index(std::min(means.get_boundary(index + 1), end)) ==
           samples.find_next_midpoint_index(std::max(means.get_boundary(index), begin));
  };
  record_count += last_index - first_index + 1;
  if (lacks_sample(first_index)) --record_count;
  if (last_index > first_index && lacks_sample(last_index)) --record_count;
  return record_count;
}

}  // namespace

int64_t estimate_delivered_bytes(const pb::Job& job) {
  if (job.deliver_to().empty()) return 0;
  const pb::Problem& problem = job.problem();
  if (list_default_series(problem).front() == ResultSeries::kStates)
    return problem.slice_count() * problem.state_size_bytes();
  const int64_t value_size_bytes =
      problem.output_request().is_float32() ? sizeof(float) : sizeof(double);
  return count_records(problem) * count_region_values(problem.output_plan().boxes()) *
         value_size_bytes;
}

}  // namespace parareal
