#include "job/inherited_keys.h"

#include <nlohmann/json.hpp>

#include "job/job_json.h"

namespace parareal {

nlohmann::json format_inherited_keys(const pb::Problem& problem) {
  pb::Job job;
  *job.mutable_problem() = problem;
  const nlohmann::json document = format_job(job);
  nlohmann::json keys = nlohmann::json::object();
  // The number of threads or ranks may affect the bits of the fine solver.
  for (const char* key : {"cpu_class", "memory_gib", "slots_per_solve", "step_multiple"}) {
    if (document.contains(key)) keys[key] = document.at(key);
  }
  if (problem.tolerance() < kDefaultTolerance) keys["tolerance"] = problem.tolerance();
  return keys;
}

}  // namespace parareal
