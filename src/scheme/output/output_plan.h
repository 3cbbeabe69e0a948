// Which records of a job's [output] each slice contributes to. docs/output.md defines them.
#pragma once

#include <vector>

#include "common/result.h"
#include "scheme/problem/model_field.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// One slice's part of a mean, or a snapshot.
struct PlannedRecord {
  bool is_mean;
  // The whole period (begin, end], clipped to the run. Both are the step of a snapshot.
  int64_t begin_step_index;
  int64_t end_step_index;
  int64_t sample_count;  // In this slice; at least 1.
};

// Fails if the start time among `fields` has invalid units.
Result<pb::OutputClock> make_clock(const std::vector<ModelField>& fields, double step_duration_s);

// Gives means without output.sampling one sample per step, or per day if the model permits it.
void apply_default_sampling(const PararealModelInfo& info, pb::Problem& problem);
// Whether that could have given the sampling of `request`.
bool may_have_default_sampling(const pb::OutputRequest& request);

// Sets problem.output_plan if the problem has an output request, which it validates.
Result<void> complete_output_plan(const std::vector<ModelField>& fields, double step_duration_s,
                                  pb::Problem& problem);

// The intervals of a complete problem that count from the year 0, as in release 0.3.0, and for
// which that has affected a record up to its last step. Each is a result of format_interval.
std::vector<std::string> list_year_zero_intervals(const pb::Problem& problem);
// Gives a complete problem the samples of release 0.3.0. Refuses earlier.year_zero_intervals.
Result<void> inherit_period_rules(const pb::StateDescription& earlier, pb::Problem& problem);

// The means in time order, then the snapshots. Empty for a problem without an output plan.
std::vector<PlannedRecord> list_planned_records(const pb::Problem& problem, int slice_index);

// The length of the slice's diagnostics, or 0 if it has none. They hold the region's values for
// each planned record, summed over its samples, and last the largest magnitude in any sample.
int64_t count_unpacked_values(const pb::Problem& problem, int slice_index);
// Their length after pack_diagnostics, as they are stored.
int64_t count_diagnostic_values(const pb::Problem& problem, int slice_index);

// Of the task's second output.
inline int64_t count_diagnostic_values(const pb::Problem& problem, const pb::Task& task) {
  return task.kind() == pb::TASK_KIND_FINE ? count_diagnostic_values(problem, task.slice_index())
                                           : 0;
}

inline int64_t get_diagnostics_size_bytes(const pb::Problem& problem, int slice_index) {
  return count_diagnostic_values(problem, slice_index) * int64_t{sizeof(double)};
}

}  // namespace parareal
