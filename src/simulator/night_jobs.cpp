#include "simulator/night_jobs.h"

#include <array>

#include "ocean_heat/ocean_heat.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"
#include "standard_cases/standard_cases.h"

namespace parareal::simulator {
namespace {

constexpr int kOwnerCount = 4;

// 6 DN, 7 AN, 3 DNW and 4 ANW, interleaved so that a smaller night has a similar mix.
constexpr std::array kStandardCases{"AN",  "DN", "ANW", "AN",  "DNW", "DN",  "AN",
                                    "ANW", "DN", "AN",  "DN",  "DNW", "ANW", "AN",
                                    "DN",  "AN", "DNW", "ANW", "DN",  "AN"};

void set_parameter(const pb::ModelParameter& parameter, pb::ModelSpecification& model) {
  auto& parameters = *model.mutable_parameters();
  const auto entry = std::ranges::find(parameters, parameter.key(), &pb::ModelParameter::key);
  (entry == parameters.end() ? *parameters.Add() : *entry) = parameter;
}

Result<pb::Job> make_night_job(const NightOptions& options, int run_index) {
  const bool is_added = run_index == options.run_count;
  std::string case_name = is_added ? "AN" : options.case_name;
  if (case_name.empty()) case_name = kStandardCases[run_index % kStandardCases.size()];
  const std::string& schedule = is_added ? options.added_schedule : options.schedule;
  // The added run is the problem of `--runs 1`, which therefore gives its time when idle.
  const int model_seed = options.first_model_seed + (is_added ? 0 : run_index);

  pb::Job job;
  job.set_name(is_added ? "added" : fmt::format("{}-{}", case_name, model_seed));
  job.set_owner(fmt::format("analyst-{}", run_index % kOwnerCount));
  job.set_priority(is_added ? options.added_priority : pb::PRIORITY_NORMAL);
  job.set_step_cost_us(options.step_cost_us);
  pb::Problem& problem = *job.mutable_problem();
  problem.set_step_count(options.step_count);
  problem.set_slice_count(options.slice_count);
  problem.set_is_splitting_disabled(options.is_splitting_disabled);
  problem.set_tolerance(options.tolerance);
  problem.set_schedule(schedule == "latency" ? pb::SCHEDULE_LATENCY : pb::SCHEDULE_THROUGHPUT);
  for (const std::string& option : options.scheme_options) {
    *problem.add_scheme_options() = parse_parameter(option);
  }
  *problem.mutable_model() = make_standard_model(case_name, options.grid, model_seed);
  for (const std::string& option : options.model_options)
    set_parameter(parse_parameter(option), *problem.mutable_model());
  const auto model = ModelInstance::create(ocean_heat::get_model(), problem, {});
  RETURN_IF_ERROR(model);
  RETURN_IF_ERROR(complete_problem(**model, problem));
  return job;
}

}  // namespace

Result<std::vector<pb::Job>> make_night_jobs(const NightOptions& options) {
  std::vector<pb::Job> jobs;
  const int job_count = options.run_count + (options.added_schedule.empty() ? 0 : 1);
  for (int run_index = 0; run_index < job_count; ++run_index) {
    Result<pb::Job> job = make_night_job(options, run_index);
    RETURN_IF_ERROR(job);
    jobs.push_back(std::move(*job));
  }
  return jobs;
}

}  // namespace parareal::simulator
