#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/job_model.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/progress_bars.h"
#include "common/limits.h"
#include "model_check/model_check.h"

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

  // Prints the report, and returns whether the model has passed.
  Result<bool> check_job(const LoadedJob& job) {
    const Result<const PararealModel*> model = load_job_model(job);
    if (!model) return job.attribute_error(model.error());
    const Result<model_check::Report> report = check_with_progress(**model, job);
    if (!report) return job.attribute_error(report.error());
    print_warnings(job.source, report->warnings);
    print_result(format_report_json(*report), format_report_text(*report));
    RETURN_IF_ERROR(check_standard_output());
    return report->is_passed();
  }

  Result<ExitCode> execute() {
    const Result<LoadedJob> job = read_job_file(job_path, connection, member_selection);
    RETURN_IF_ERROR(job);
    const Result<bool> is_passed = check_job(*job);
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
