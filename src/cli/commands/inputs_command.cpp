#include <fmt/ranges.h>

#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/support/console.h"
#include "netcdf/input/input_report.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

struct InputsCommand {
  Connection connection;
  MemberSelection member_selection;
  std::string job_path;

  void add_options(Command& command) {
    command.add_required("JOB", job_path, "Job file");
    member_selection.add_options(command);
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    std::vector<netcdf::InputError> missing_keys;
    const Result<LoadedJob> job =
        inspect_job_file(job_path, connection, member_selection, missing_keys);
    json report{{"inputs", json::object()}, {"missing_keys", json::array()}};
    for (const netcdf::InputError& error : missing_keys)
      report["missing_keys"].push_back(netcdf::describe_missing_key(error));
    if (!job && !missing_keys.empty()) {
      report["text"] = job.error().message;
      print_result(report, "the inputs cannot be read with the assumed keys");
    }
    RETURN_IF_ERROR(job);
    const auto& sections = job->job.input_report();
    const std::string text = sections.empty() ? "the job reads no input file"
                                              : fmt::to_string(fmt::join(sections, "\n\n"));
    report["text"] = text;
    report.update(job->input_report);
    print_result(report, text);
    if (job->missing_keys.empty()) return ExitCode::kSuccess;
    return job->attribute_error(netcdf::refuse_missing_keys(job->missing_keys, {}));
  }
};

}  // namespace

void add_inputs_command(Command& parent) {
  parent.add_command<InputsCommand>(
      "inputs", "Show how a job's input files are read, and which keys it lacks");
}

}  // namespace parareal::cli
