#include "protocol/slices/repeated_sample.h"

#include "scheme/problem/sample.h"

namespace parareal {

bool confirm_repeated_sample(const pb::Problem& problem, const SliceLog& log,
                             SliceComputation& computation) {
  const SliceOutput& output = computation.get_output();
  CHECK(output.certificate, "slice_index={} is sampled before it has accepted",
        log.get_stored().slice_index());
  // In sequence, or the first solve could reuse the worker of the second.
  for (const pb::Task& task : make_sample_tasks(problem, *output.certificate)) {
    if (log.find_result(get_task_key(task)) != nullptr) continue;
    computation.require_task(task);
    return false;
  }
  return !find_sample_failure(problem, log, output);
}

std::optional<pb::Failure> find_sample_failure(const pb::Problem& problem, const SliceLog& log,
                                               const SliceOutput& output) {
  if (!output.certificate) return std::nullopt;
  const std::vector<pb::Task> tasks = make_sample_tasks(problem, *output.certificate);
  if (tasks.empty()) return std::nullopt;
  const pb::TaskResult* first = log.find_result(get_task_key(tasks.front()));
  const pb::TaskResult* second = log.find_result(get_task_key(tasks.back()));
  if (!first || !second) return std::nullopt;
  return compare_sample_results(problem, tasks.front(), *first, *second);
}

}  // namespace parareal
