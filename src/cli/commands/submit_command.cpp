#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/submission.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

struct SubmitCommand {
  Connection connection;
  MemberSelection member_selection;
  std::vector<std::string> job_paths;
  std::optional<std::string> request_id;

  void add_options(Command& command) {
    command.add_required("JOB", job_paths, "Job files")
        .add_optional_text(
            "--request-id", request_id,
            "The same job with the same ID is the same run. Later jobs get ID/1, ID/2, ...")
        .add_flag("--no-ensemble", member_selection.is_single_job_required,
                  "Refuse a job file that has an [ensemble], unless --member is given");
    member_selection.add_options(command);
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    if (request_id == "") {
      return make_error(ErrorCode::kInvalidArgument,
                        "--request-id is empty; expected a non-empty ID, or no such option");
    }
    const std::string batch_id = request_id.value_or("");
    const Result<std::vector<LoadedJob>> jobs =
        read_job_files(job_paths, connection, member_selection, batch_id);
    RETURN_IF_ERROR(jobs);
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    RETURN_IF_ERROR(
        submit_jobs(**client, *jobs, batch_id, [](size_t, const nlohmann::json& status) {
          print_result(status, status.at("run_id").get<std::string>());
        }));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_submit_command(Command& parent) {
  parent.add_command<SubmitCommand>("submit", "Submit jobs and print their run IDs");
}

}  // namespace parareal::cli
