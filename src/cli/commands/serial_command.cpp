#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/job_model.h"
#include "cli/results/local_solve.h"
#include "cli/support/console.h"
#include "cli/support/temporary_paths.h"

namespace parareal::cli {
namespace {

struct SerialCommand {
  Connection connection;
  MemberSelection member_selection;
  std::string job_path;
  OutputOptions output_options;

  void add_options(Command& command) {
    command.add_required("JOB", job_path, "Job file");
    output_options.add_options(command);
    member_selection.add_options(command);
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    const CleanupProcess cleanup_process;
    enable_model_timeouts();
    Result<LoadedJob> job = read_job_file(job_path, connection, member_selection);
    RETURN_IF_ERROR(job);
    RETURN_IF_ERROR(output_options.require_destination());
    output_options.inputs = ProtectedInputs({&*job, 1});
    const Result<nlohmann::json> summary = solve_job_serially(*std::move(job), output_options);
    RETURN_IF_ERROR(summary);
    print_result(*summary, format_output_summary(*summary));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_serial_command(Command& parent) {
  parent.add_command<SerialCommand>("serial",
                                    "Solve a job serially on this host, with no artificial cost");
}

}  // namespace parareal::cli
