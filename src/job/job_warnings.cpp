#include "job/job_warnings.h"

#include "common/calendar.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_description.h"

namespace parareal {

std::vector<std::string> get_output_warnings(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  std::vector<std::string> warnings;
  const pb::OutputRequest& request = problem.output_request();
  if (request.has_means() && request.sampling().unit() == pb::OutputInterval::UNIT_STEP &&
      !job.is_sampling_explicit() && !has_proved_model(problem) &&
      problem.output_plan().clock().step_duration_s() < kSecondsPerDay) {
    warnings.emplace_back(
        "output.sampling defaults to every step, so the solver is called once per step; if a call "
        "is costly to start, give a longer interval such as \"day\", and otherwise 1");
  }
  return warnings;
}

std::vector<std::string> get_job_warnings(const pb::Job& job) {
  std::vector<std::string> warnings = get_problem_warnings(job.problem());
  for (std::string& warning : get_output_warnings(job)) warnings.push_back(std::move(warning));
  return warnings;
}

}  // namespace parareal
