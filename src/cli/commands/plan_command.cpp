#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/submission.h"
#include "cli/support/console.h"
#include "job/deadline.h"
#include "job/scheme_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

std::string format_optional_duration(const json& object, const char* key) {
  return object.contains(key) ? format_duration(object[key]) : "-";
}

std::string format_limits(const json& plan) {
  std::string text = fmt::format("\n{} storage nodes receive the saved states in {}, at {}/s",
                                 plan.at("storage_node_count").dump(),
                                 format_duration(plan.at("storage_transfer_s")),
                                 format_size(plan.at("storage_bytes_per_s")));
  if (plan.contains("demand_slots")) {
    text += fmt::format("\nthe queue with these jobs can use {} solve slots",
                        plan.at("demand_slots").dump());
  }
  if (plan.contains("min_duration_s"))
    text += ", and would then take " + format_duration(plan["min_duration_s"]);
  if (plan.at("solve_slots") == 0) text += "\nno solve slot is live; --slots N predicts the finish";
  return text;
}

std::string format_plan(const json& plan) {
  std::vector<std::vector<std::string>> rows{
      {"NAME", "W", "STORAGE", "KEPT", "SERIAL", "DURATION"}};
  std::string scheme_lines;
  int64_t delivered_bytes = 0;
  for (const json& job : plan.at("jobs")) {
    delivered_bytes += job.value("delivered_bytes", int64_t{0});
    if (job.contains("scheme")) {
      scheme_lines += fmt::format("\n{}: {}", job.at("name").get<std::string>(),
                                  summarize_scheme(job["scheme"]));
    }
    if (job.contains("deadline_at_ms")) {
      scheme_lines +=
          fmt::format("\n{}: {}", job.at("name").get<std::string>(), format_deadline_slack(job));
    }
    rows.push_back({job.at("name"), fmt::format("{:.2f}", job.at("work_ratio").get<double>()),
                    format_size(job.at("storage_bytes")), format_size(job.at("kept_bytes")),
                    format_optional_duration(job, "serial_duration_s"),
                    format_optional_duration(job, "duration_s")});
  }
  std::string text = fmt::format(
      "{}{}\nstorage {} of {} free; {} solve slots; {} active runs", format_table(rows),
      scheme_lines, format_size(plan.at("storage_bytes")), format_size(plan.at("free_disk_bytes")),
      plan.at("solve_slots").dump(), plan.at("active_run_count").dump());
  if (delivered_bytes > 0)
    text += fmt::format("\n{} are delivered to stores", format_size(delivered_bytes));
  text += format_limits(plan);
  if (plan.contains("expected_finish_at_ms")) {
    text += fmt::format("\nexpected finish {}, in {}", format_time(plan["expected_finish_at_ms"]),
                        format_optional_duration(plan, "duration_s"));
  }
  if (plan.contains("meets_deadline")) {
    text += fmt::format("\nthe deadline {} is {}", format_time(plan.at("deadline_at_ms")),
                        plan["meets_deadline"] ? "met" : "MISSED");
    if (plan.contains("required_slots"))
      text += fmt::format("; the whole queue needs {} solve slots for it",
                          plan["required_slots"].dump());
  }
  return text;
}

Result<void> check_deadline(int64_t deadline_ms, json& plan) {
  const bool has_finish = plan.contains("expected_finish_at_ms");
  if (!has_finish && plan.at("solve_slots") > 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--deadline needs a finish time, and the solvers of a job could not be timed");
  }
  plan["deadline_at_ms"] = deadline_ms;
  plan["meets_deadline"] = has_finish && plan["expected_finish_at_ms"] <= deadline_ms;
  return {};
}

struct PlanCommand {
  Connection connection;
  MemberSelection member_selection;
  std::vector<std::string> job_paths;
  std::string deadline;
  std::optional<int> slot_count;

  void add_options(Command& command) {
    command.add_required("JOB", job_paths, "Job files")
        .add_option("--deadline", deadline,
                    "Exit with 1 unless the jobs should end by then: 07:00, 2030-01-31T07:00 or 8h")
        .add_number("--slots", slot_count, 1, 1'000'000,
                    "Predict for so many solve slots in all, instead of the live ones");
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
    json body = json::object();
    if (slot_count) body["solve_slots"] = *slot_count;
    if (!deadline.empty()) body["deadline_at_ms"] = *deadline_s * 1000;
    Result<json> plan = plan_jobs(**client, *jobs, body);
    RETURN_IF_ERROR(plan);
    print_job_warnings(*jobs, plan->at("jobs").get_ref<const json::array_t&>());
    if (!deadline.empty()) RETURN_IF_ERROR(check_deadline(*deadline_s * 1000, *plan));
    print_result(*plan, format_plan(*plan));
    const auto is_late = [](const json& object) { return !object.value("meets_deadline", true); };
    return is_late(*plan) || std::ranges::any_of(plan->at("jobs"), is_late) ? ExitCode::kFailure
                                                                            : ExitCode::kSuccess;
  }
};

}  // namespace

void add_plan_command(Command& parent) {
  parent.add_command<PlanCommand>("plan",
                                  "Validate jobs, and predict their finish time, work and storage");
}

}  // namespace parareal::cli
