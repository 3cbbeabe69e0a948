#include "command/command_completion.h"

#include <unistd.h>

#include "command/checked_launch.h"
#include "scheme/problem/command_defaults.h"
#include "scheme/selection/scheme_parameters.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// The links of the work directory resolve only where the command runs.
Result<void> check_program(const ModelImage& image, const Launch& launch) {
  const fs::path program = launch.get_plan().arguments.front();
  if (program.is_absolute() || !program.has_parent_path()) return {};  // Bundling has found it.
  for (const fs::path& directory : {image.model_directory, launch.get_work_directory()}) {
    if (access((directory / program).c_str(), X_OK) == 0) return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.command starts with {}; expected an executable file of model.directory",
                    program.string());
}

// Otherwise the members of an ensemble that varies a misspelt name would be equal.
Result<void> check_variables(const pb::CommandModel& model, const Launch& launch) {
  const std::set<std::string> used_names = launch.list_used_variables();
  for (const pb::CommandModel::Variable& variable : model.variables()) {
    const std::string& name = variable.value().key();
    if (TemplateVariables::is_reserved_name(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.variables.{} is predefined; expected another name", name);
    }
    if (used_names.contains(name)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown key model.variables.{0}; expected {{{{{0}}}}} in a *.template file "
                      "of model.directory or in another key of [model]",
                      name);
  }
  return {};
}

pb::StateDescription describe_command_state(const pb::CommandModel& model) {
  pb::StateDescription description;
  // Only the model knows its grid. This value differs from that of every array.
  description.set_grid_digest("command");
  pb::OutputClock& clock = *description.mutable_clock();
  clock.set_step_duration_s(model.dt_s());
  clock.set_has_exact_midpoints(true);
  if (const std::optional<Date> date = parse_date(model.start_date()))
    clock.set_day_number(
        Calendar(static_cast<Calendar::Kind>(model.calendar())).get_day_number(*date));
  return description;
}

}  // namespace

Result<CompletedProblem> complete_command_problem(const ModelImage& image, pb::Problem problem,
                                                  const BlobFile* initial_state) {
  RETURN_IF_ERROR(validate_problem(problem));
  normalize_command_keys(problem);
  const Result<std::unique_ptr<Launch>> launch =
      Launch::create(image, problem, get_step_range(problem, 0), initial_state);
  RETURN_IF_ERROR(launch);
  RETURN_IF_ERROR(check_program(image, **launch));
  for (const pb::CommandModel::StateRule& rule : problem.model().command().state())
    RETURN_IF_ERROR(render_expected_values(rule, (*launch)->get_variables()));
  RETURN_IF_ERROR(check_variables(problem.model().command(), **launch));
  // A variable can have another type in the later launches.
  RETURN_IF_ERROR(Launch::create(image, problem, get_step_range(problem, problem.slice_count() - 1),
                                 /*start_state=*/nullptr));

  if (problem.model().version().empty()) problem.mutable_model()->set_version(kCommandModelVersion);
  problem.set_state_size_bytes(kEmptyArchiveSizeBytes);
  pb::SchemeParameters& scheme = *problem.mutable_scheme();
  scheme.set_version(kSchemeVersion);
  scheme.set_coarse_solver_index(-1);
  // The task launches its slice, the next one, and both at once.
  const double work_ratio = compares_every_restart(problem) && problem.slice_count() > 1 ? 4 : 1;
  scheme.set_predicted_work_ratio(work_ratio);
  scheme.set_predicted_chain_ratio(work_ratio);
  scheme.set_reason(pb::SCHEME_REASON_NO_COARSE_SOLVER);
  return CompletedProblem{problem, describe_command_state(problem.model().command())};
}

}  // namespace parareal
