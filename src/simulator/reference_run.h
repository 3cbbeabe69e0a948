// The oracle: what the in-process executor computes for a problem. Simulated workers look their
// results up here, so a simulation handles no arrays.
#pragma once

#include <map>
#include <string>

#include "common/digest.h"
#include "scheme/oracles/in_process_executor.h"

namespace parareal::simulator {

class ReferenceRun {
 public:
  ReferenceRun(pb::Problem problem, InProcessRun run);

  const pb::Problem& get_problem() const { return problem_; }
  const Digest& get_problem_digest() const { return problem_digest_; }
  // Of the slices that accept: all of them, unless the run fails.
  const std::vector<pb::Certificate>& get_certificates() const { return run_.certificates; }
  const InProcessRun& get_run() const { return run_; }
  bool has_failure() const { return run_.failure.has_value(); }
  // Returns nullptr for a task that is not part of the iteration.
  const pb::TaskResult* find_task_result(const pb::Task& task) const;

 private:
  pb::Problem problem_;
  Digest problem_digest_;
  InProcessRun run_;
};

class ReferenceSet {
 public:
  // The returned reference stays valid.
  const ReferenceRun& add_reference(const pb::Problem& problem, InProcessRun run);
  bool has_reference(const pb::Problem& problem) const {
    return references_.contains(problem.SerializeAsString());
  }
  // `problem` was added.
  const ReferenceRun& get_reference(const pb::Problem& problem) const;
  // Both problems were added. A queued run of the first starts with the second.
  void add_continuation(const pb::Problem& provisional_problem, const pb::Problem& started_problem);
  // Returns nullptr unless add_continuation was called with `provisional_problem`.
  const ReferenceRun* find_started_reference(const pb::Problem& provisional_problem) const;
  // The distinct values of get_model_id.
  std::vector<std::string> get_model_ids() const;

 private:
  std::map<std::string, ReferenceRun> references_;       // By serialized problem.
  std::map<std::string, std::string> started_problems_;  // By provisional problem, both serialized.
};

}  // namespace parareal::simulator
