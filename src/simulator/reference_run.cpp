#include "simulator/reference_run.h"

#include <set>

#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::simulator {

ReferenceRun::ReferenceRun(pb::Problem problem, InProcessRun run)
    : problem_(std::move(problem)),
      problem_digest_(compute_problem_digest(problem_)),
      run_(std::move(run)) {}

const pb::TaskResult* ReferenceRun::find_task_result(const pb::Task& task) const {
  const auto entry = run_.task_results.find(task.SerializeAsString());
  if (entry != run_.task_results.end()) return &entry->second;
  // The executor stops at a failure, while a cluster may still compute to its right.
  if (!has_failure() || task.slice_index() < std::ssize(run_.certificates)) return nullptr;
  static const pb::TaskResult kFailedValue = [] {
    pb::TaskResult result;
    result.set_failure("the task follows the run's failure");
    return result;
  }();
  return &kFailedValue;
}

const ReferenceRun& ReferenceSet::add_reference(const pb::Problem& problem, InProcessRun run) {
  ReferenceRun reference(problem, std::move(run));
  return references_.emplace(problem.SerializeAsString(), std::move(reference)).first->second;
}

const ReferenceRun& ReferenceSet::get_reference(const pb::Problem& problem) const {
  const auto entry = references_.find(problem.SerializeAsString());
  CHECK(entry != references_.end(), "the problem of model={} has no reference run",
        problem.model().name());
  return entry->second;
}

void ReferenceSet::add_continuation(const pb::Problem& provisional_problem,
                                    const pb::Problem& started_problem) {
  started_problems_[provisional_problem.SerializeAsString()] = started_problem.SerializeAsString();
}

const ReferenceRun* ReferenceSet::find_started_reference(
    const pb::Problem& provisional_problem) const {
  const auto entry = started_problems_.find(provisional_problem.SerializeAsString());
  return entry == started_problems_.end() ? nullptr : &references_.at(entry->second);
}

std::vector<std::string> ReferenceSet::get_model_ids() const {
  std::set<std::string> model_ids;
  for (const auto& [key, reference] : references_) {
    model_ids.insert(get_model_id(reference.get_problem()));
  }
  return {model_ids.begin(), model_ids.end()};
}

}  // namespace parareal::simulator
