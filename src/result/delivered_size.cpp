#include "result/delivered_size.h"

#include <set>

#include "result/job_result.h"
#include "scheme/output/region.h"

namespace parareal {

int64_t estimate_delivered_bytes(const pb::Job& job) {
  if (job.deliver_to().empty()) return 0;
  const pb::Problem& problem = job.problem();
  if (list_default_series(problem).front() == ResultSeries::kStates)
    return problem.slice_count() * problem.state_size_bytes();
  std::set<std::pair<bool, int64_t>> periods;
  for (int index = 0; index < problem.slice_count(); ++index) {
    for (const PlannedRecord& part : list_planned_records(problem, index))
      periods.emplace(part.is_mean, part.end_step_index);
  }
  const int64_t value_size_bytes =
      problem.output_request().is_float32() ? sizeof(float) : sizeof(double);
  return std::ssize(periods) * count_region_values(problem.output_plan().boxes()) *
         value_size_bytes;
}

}  // namespace parareal
