#include "simulator/night_jobs.h"

#include <array>
#include <cmath>

#include "ocean_heat/ocean_heat.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"
#include "standard_cases/standard_cases.h"

namespace parareal::simulator {
namespace {

constexpr int kRunsPerInput = 11;
constexpr int kRunsPerZeroTolerance = 40;
constexpr std::array kTolerances{1e-1, 1e-2, 1e-3, 1e-4, 1e-5};
constexpr std::array kDepthLimitsM{50.0, 200.0, 1500.0, 5000.0};

// 6 DN, 7 AN, 3 DNW and 4 ANW, interleaved so that a smaller night has a similar mix.
constexpr std::array kStandardCases{"AN",  "DN", "ANW", "AN",  "DNW", "DN",  "AN",
                                    "ANW", "DN", "AN",  "DN",  "DNW", "ANW", "AN",
                                    "DN",  "AN", "DNW", "ANW", "DN",  "AN"};

void set_parameter(const pb::ModelParameter& parameter, pb::ModelSpecification& model) {
  auto& parameters = *model.mutable_parameters();
  const auto entry = std::ranges::find(parameters, parameter.key(), &pb::ModelParameter::key);
  (entry == parameters.end() ? *parameters.Add() : *entry) = parameter;
}

// The distributions are those of benchmarks/night_benchmark/random_jobs.py.
void draw_physics(int model_seed, int run_index, pb::Problem& problem) {
  Random random(model_seed);
  pb::ModelSpecification& model = *problem.mutable_model();
  const auto draw_number = [&](const char* key, double minimum, double maximum) {
    const double value = minimum * std::pow(maximum / minimum, random.draw_fraction());
    set_parameter(make_number_parameter(key, value), model);
  };
  draw_number("peak_current_m_s", 0.1, 2);
  draw_number("horizontal_diffusivity_m2_s", 10, 2000);
  draw_number("vertical_diffusivity_m2_s", 1e-5, 2e-3);
  draw_number("restoring_time_days", 10, 90);
  draw_number("dx_m", 2000, 25000);
  const size_t depth_index = run_index % (kDepthLimitsM.size() - 1);
  draw_number("depth_m", kDepthLimitsM[depth_index], kDepthLimitsM[depth_index + 1]);
  set_parameter(make_boolean_parameter("convection", random.draw_boolean(0.7)), model);
  set_parameter(make_boolean_parameter("weather", random.draw_boolean(0.5)), model);

  // The model states its stability limit only when it refuses a longer step.
  set_parameter(make_number_parameter("dt_s", 1e9), model);
  const std::string refusal =
      ModelInstance::create(ocean_heat::get_model(), problem, {}).error().message;
  const double max_time_step_s = std::stod(refusal.substr(refusal.rfind("<=") + 2));
  set_parameter(make_number_parameter(
                    "dt_s", max_time_step_s * std::lerp(0.25, 0.95, random.draw_fraction())),
                model);
  problem.set_tolerance(
      run_index % kRunsPerZeroTolerance == 3 ? 0 : kTolerances[run_index % kTolerances.size()]);
}

// It has the size of one state, as real initial temperatures do.
void add_input(pb::Job& job) {
  pb::ModelInput& input = *job.mutable_problem()->mutable_model()->add_inputs();
  input.set_name("forcing");
  input.add_shape(job.problem().state_size_bytes() / int64_t{sizeof(double)});
  input.mutable_blob()->set_digest(compute_digest(job.name()));
  input.mutable_blob()->set_size_bytes(job.problem().state_size_bytes());
}

Result<pb::Job> make_night_job(const NightOptions& options, int run_index) {
  const bool is_added = run_index == options.run_count;
  std::string case_name = is_added ? "AN" : options.case_name;
  const bool is_drawn = options.is_mixed && !is_added;
  if (case_name.empty()) case_name = kStandardCases[run_index % kStandardCases.size()];
  const std::string& schedule = is_added ? options.added_schedule : options.schedule;
  // The added run is the problem of `--runs 1`, which therefore gives its time when idle.
  const int model_seed = options.first_model_seed + (is_added ? 0 : run_index);

  pb::Job job;
  job.set_name(is_added ? "added"
                        : fmt::format("{}-{}", is_drawn ? "basin" : case_name, model_seed));
  job.set_owner(fmt::format("analyst-{}", run_index % options.owner_count));
  job.set_priority(is_added ? options.added_priority : pb::PRIORITY_NORMAL);
  const double cost_exponent = Random(model_seed).draw_fraction() - 0.5;
  job.set_step_cost_us(options.step_cost_us * std::pow(options.cost_spread, cost_exponent));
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
  if (is_drawn) draw_physics(model_seed, run_index, problem);
  for (const std::string& option : options.model_options)
    set_parameter(parse_parameter(option), *problem.mutable_model());
  const auto model = ModelInstance::create(ocean_heat::get_model(), problem, {});
  RETURN_IF_ERROR(model);
  RETURN_IF_ERROR(complete_problem(**model, problem));
  if (const int count = options.slots_per_solve[run_index % options.slots_per_solve.size()];
      count > 1) {
    problem.set_slots_per_solve(count);
  }
  if (is_drawn && run_index % kRunsPerInput == 0) add_input(job);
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
