#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/command_job.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/job_model.h"
#include "cli/results/command_solve.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/progress_bars.h"
#include "common/limits.h"
#include "model_check/model_check.h"
#include "result/command_result.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

struct ModelCheckCommand {
  Connection connection;
  MemberSelection member_selection;
  std::string job_path;
  model_check::Options options;

  void add_options(Command& command) {
    command.add_required("JOB", job_path, "Job file that names the model");
    command.add_number("--slices", options.slice_count, 1, kMaxSliceCount,
                       "Leading slices to use; by default about 5 s of serial time, at least 8");
    member_selection.add_options(command);
    connection.add_options(command);
  }

  Result<model_check::Report> check_with_progress(const PararealModel& model,
                                                  const LoadedJob& job) {
    ProgressBars bars;
    options.artificial_step_cost_s = job.job.step_cost_us() / 1e6;
    options.on_progress = [&](const std::string& stage, int completed_count, int total_count) {
      bars.update(stage, completed_count, total_count);
      return check_interrupt();
    };
    return model_check::check_model(model, job.get_problem(), job.get_inputs(), options);
  }

  // Solves the first slice, with its split check.
  Result<bool> check_command_job(LoadedJob& job) const {
    if (options.slice_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--slices does not apply to a command model, whose job decides the check");
    }
    if (const Result<void> assigned = assign_local_cpu_class(job); !assigned)
      return job.attribute_error(assigned.error());
    RETURN_IF_ERROR(complete_command_job(job));
    const Result<CommandSolver> solver = create_command_solver(job);
    RETURN_IF_ERROR(solver);
    const Result<TemporaryBlob> state = load_initial_archive(job);
    RETURN_IF_ERROR(state);
    const pb::Problem& problem = job.get_problem();
    const Result<SolvedSlice> slice =
        solve_command_slice(*solver, problem, 0, get_end_step_index(problem, 0), **state);
    RETURN_IF_ERROR(check_interrupt());
    if (!slice && slice.error().code != ErrorCode::kInvalidArgument &&
        slice.error().code != ErrorCode::kModelFailure) {
      return job.attribute_error(slice.error());
    }
    using model_check::Verdict;
    const model_check::Report report{
        .model_name = problem.model().name(),
        .model_version = problem.model().version(),
        .findings = {{"restart", slice ? Verdict::kPassed : Verdict::kFailed,
                      slice ? slice->check_summary : slice.error().message}}};
    return print_report(report);
  }

  static Result<bool> print_report(const model_check::Report& report) {
    print_result(format_report_json(report), format_report_text(report));
    RETURN_IF_ERROR(check_standard_output());
    return report.is_passed();
  }

  // Prints the report, and returns whether the model has passed.
  Result<bool> check_job(const LoadedJob& job) {
    const Result<const PararealModel*> model = load_job_model(job);
    if (!model) return job.attribute_error(model.error());
    const Result<model_check::Report> report = check_with_progress(**model, job);
    if (!report) return job.attribute_error(report.error());
    print_warnings(job.source, report->warnings);
    return print_report(*report);
  }

  Result<ExitCode> execute() {
    enable_model_timeouts();
    Result<LoadedJob> job = read_job_file(job_path, connection, member_selection);
    RETURN_IF_ERROR(job);
    const Result<bool> is_passed =
        has_command_model(job->get_problem()) ? check_command_job(*job) : check_job(*job);
    RETURN_IF_ERROR(is_passed);
    return *is_passed ? ExitCode::kSuccess : ExitCode::kFailure;
  }
};

}  // namespace

void add_model_check_command(Command& parent) {
  parent.add_command<ModelCheckCommand>(
      "check", "Test a model's determinism and error bounds, and predict its speed-up");
}

}  // namespace parareal::cli
