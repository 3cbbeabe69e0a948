#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/submission.h"
#include "cli/support/console.h"
#include "cli/support/deadline.h"
#include "job/scheme_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

std::string format_optional_duration(const json& object, const char* key) {
  return object.contains(key) ? format_duration(object[key]) : "-";
}

std::string format_plan(const json& plan) {
  std::vector<std::vector<std::string>> rows{{"NAME", "W", "STORAGE", "SERIAL", "DURATION"}};
  std::string scheme_lines;
  for (const json& job : plan.at("jobs")) {
    if (job.contains("scheme")) {
      scheme_lines += fmt::format("\n{}: {}", job.at("name").get<std::string>(),
                                  summarize_scheme(job["scheme"]));
    }
    rows.push_back({job.at("name"), fmt::format("{:.2f}", job.at("work_ratio").get<double>()),
                    format_size(job.at("storage_bytes")),
                    format_optional_duration(job, "serial_duration_s"),
                    format_optional_duration(job, "duration_s")});
  }
  std::string text = fmt::format(
      "{}{}\nstorage {} of {} free; {} solve slots; {} active runs", format_table(rows),
      scheme_lines, format_size(plan.at("storage_bytes")), format_size(plan.at("free_disk_bytes")),
      plan.at("solve_slots").dump(), plan.at("active_run_count").dump());
  if (plan.contains("expected_finish_at_ms")) {
    text += fmt::format("\nexpected finish {}, in {}", format_time(plan["expected_finish_at_ms"]),
                        format_optional_duration(plan, "duration_s"));
  }
  if (plan.contains("meets_deadline")) {
    text += fmt::format("\nthe deadline {} is {}", format_time(plan.at("deadline_at_ms")),
                        plan["meets_deadline"] ? "met" : "MISSED");
  }
  return text;
}

Result<void> check_deadline(int64_t deadline_ms, json& plan) {
  if (!plan.contains("expected_finish_at_ms")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--deadline needs a finish time, and the solvers of a job could not be timed");
  }
  plan["deadline_at_ms"] = deadline_ms;
  plan["meets_deadline"] = plan["expected_finish_at_ms"] <= deadline_ms;
  return {};
}

struct PlanCommand {
  Connection connection;
  MemberSelection member_selection;
  std::vector<std::string> job_paths;
  std::string deadline;

  void add_options(Command& command) {
    command.add_required("JOB", job_paths, "Job files")
        .add_option(
            "--deadline", deadline,
            "Exit with 1 unless the jobs should end by then: 07:00, 2030-01-31T07:00 or 8h");
    member_selection.add_options(command);
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    const Result<std::time_t> deadline_s =
        deadline.empty() ? std::time_t{0} : parse_deadline(deadline, std::time(nullptr));
    RETURN_IF_ERROR(deadline_s);
    const Result<std::vector<LoadedJob>> jobs =
        read_job_files(job_paths, connection, member_selection);
    RETURN_IF_ERROR(jobs);
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    Result<json> plan = plan_jobs(**client, *jobs);
    RETURN_IF_ERROR(plan);
    for (size_t index = 0; index < jobs->size(); ++index) {
      print_warnings((*jobs)[index].source, plan->at("jobs").at(index).at("warnings"));
    }
    if (!deadline.empty()) RETURN_IF_ERROR(check_deadline(*deadline_s * 1000, *plan));
    print_result(*plan, format_plan(*plan));
    return plan->value("meets_deadline", true) ? ExitCode::kSuccess : ExitCode::kFailure;
  }
};

}  // namespace

void add_plan_command(Command& parent) {
  parent.add_command<PlanCommand>("plan",
                                  "Validate jobs, and predict their finish time, work and storage");
}

}  // namespace parareal::cli
