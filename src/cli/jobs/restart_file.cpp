#include "cli/jobs/restart_file.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "cli/jobs/stored_input_report.h"
#include "common/calendar.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "netcdf/file/input_options.h"
#include "netcdf/output/restart_format.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/state_variables.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

void describe_time(const pb::OutputClock& clock, netcdf::Restart& restart) {
  restart.time = static_cast<double>(restart.step_index);
  restart.time_units = "1";
  if (clock.step_duration_s() == 0) return;
  restart.time = clock.start_time_s() + restart.time * clock.step_duration_s();
  restart.time_units =
      "seconds since " + format_date(Calendar(Calendar::kNoLeap).get_date(clock.day_number()));
}

void describe_variables(const pb::Problem& problem, netcdf::Restart& restart) {
  restart.shape.assign(problem.state_shape().begin(), problem.state_shape().end());
  if (restart.shape.empty()) restart.shape = {std::ssize(restart.state)};
  json variables = json::array();
  for (const pb::StateVariable& variable : problem.state_variables()) {
    variables.push_back(
        {{"name", variable.name()}, {"units", variable.units()}, {"shape", variable.shape()}});
    restart.error_scales.push_back(get_variable_scale(problem, variable.name()));
  }
  restart.variables_json = format_json(variables);
  if (!variables.empty()) return;
  restart.units = problem.state_units();
  restart.error_scales = {1};
}

// Omits a default sampling, which a continuation chooses anew.
json format_restart_job(pb::Job job) {
  if (!job.is_sampling_explicit() && may_have_default_sampling(job.problem().output_request()))
    job.mutable_problem()->mutable_output_request()->clear_sampling();
  return format_submittable_job(std::move(job));
}

Result<pb::Job> parse_restart_job(const netcdf::Restart& restart) {
  const Result<json> document = parse_json(restart.job_json);
  RETURN_IF_ERROR(document);
  Result<pb::Job> job = parse_job(*document);
  RETURN_IF_ERROR(job);
  if (!parse_hex_message(restart.state_description, *job->mutable_state_description()))
    return make_error(ErrorCode::kInvalidArgument, "the attribute state_description is invalid");
  const Result<json> variables = parse_json(restart.variables_json);
  RETURN_IF_ERROR(variables);
  for (const json& variable : *variables) {
    if (!variable.contains("name") || !variable["name"].is_string())
      return make_error(ErrorCode::kInvalidArgument, "the attribute state_variables is invalid");
    job->mutable_problem()->add_state_variables()->set_name(variable["name"].get<std::string>());
  }
  std::istringstream names(restart.input_names);
  for (std::string name; std::getline(names, name);)
    job->add_input_report(std::string(netcdf::kInputTablePrefix) + name);
  return job;
}

}  // namespace

Result<void> write_restart_file(RestartState state, netcdf::OutputFile& file) {
  const pb::StateDescription description = get_state_description(state.job);
  netcdf::Restart restart;
  restart.state = std::move(state.values);
  restart.state_digest = state.digest;
  restart.step_index = state.step_index;
  restart.error_bound = state.error_bound;
  restart.job_json = format_json(format_restart_job(state.job));
  restart.state_description = format_hex(description.SerializeAsString());
  restart.run_id = state.run_id;
  if (std::ranges::any_of(state.job.problem().model().inputs(), &pb::ModelInput::is_series))
    restart.input_names = fmt::to_string(fmt::join(list_reported_inputs(state.job), "\n"));
  describe_time(description.clock(), restart);
  describe_variables(state.job.problem(), restart);
  return netcdf::write_restart(restart, file);
}

Result<RestartState> read_restart_file(const std::filesystem::path& path) {
  Result<netcdf::Restart> restart = netcdf::read_restart(path);
  RETURN_IF_ERROR(restart);
  Result<pb::Job> job = parse_restart_job(*restart);
  RETURN_IF_ERROR(job);
  return RestartState{*std::move(job),           restart->run_id,       restart->step_index,
                      std::move(restart->state), restart->state_digest, restart->error_bound};
}

}  // namespace parareal::cli
