// The commands that change selected runs.
#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/selected_runs.h"
#include "cli/support/console.h"
#include "job/deadline.h"
#include "job/job_json.h"
#include "job/json_reader.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

struct UpdateCommand {
  SelectedRuns runs;
  std::optional<std::string> priority;
  std::optional<std::string> deadline;
  std::optional<std::string> retention_days;

  void add_options(Command& command) {
    command.add_optional_text("--priority", priority, "low, normal or urgent")
        .add_optional_text("--deadline", deadline,
                           "Such as 07:00, 2030-01-31T07:00 or 8h; \"none\" removes it")
        .add_optional_text("--retention-days", retention_days,
                           "Delete the run this long after its end; \"none\" keeps it");
    runs.add_options(command);
  }

  // An invalid value is refused once, and not for each run.
  Result<json> parse_change() const {
    json change = json::object();
    if (priority) change["priority"] = *priority;
    if (retention_days && *retention_days != "none") {
      const Result<json> number = parse_json(*retention_days);
      change["retention_days"] = number ? *number : json(*retention_days);
    }
    JsonReader reader(change, "the command line");
    read_priority(reader);
    read_retention_days(reader);
    RETURN_IF_ERROR(reader.get_result());
    if (retention_days == "none") change["retention_days"] = nullptr;
    if (deadline == "none") {
      change["deadline"] = nullptr;
    } else if (deadline) {
      const Result<std::time_t> deadline_s = parse_deadline(*deadline, std::time(nullptr));
      RETURN_IF_ERROR(deadline_s);
      change["deadline"] = format_deadline(1000 * *deadline_s);
    }
    if (!change.empty()) return change;
    return make_error(ErrorCode::kInvalidArgument,
                      "nothing is changed; expected --priority, --deadline or --retention-days");
  }

  Result<ExitCode> execute() {
    const Result<json> change = parse_change();
    RETURN_IF_ERROR(change);
    return runs.apply_operation(
        [&](const RemoteRun& run) { return run.update(*change); },
        [](const json& status) {
          print_warnings(status.at("name").get<std::string>(),
                         status.value("warnings", json::array()));
          print_result(status, format_run_summary(status) + "; " + format_run_settings(status));
        });
  }
};

template <bool kIsHeld>
struct HoldCommand : SelectedRuns {
  Result<ExitCode> execute() {
    return apply_operation([](const RemoteRun& run) { return run.set_hold(kIsHeld); },
                           print_run_summary);
  }
};

void print_retry(const json& status) {
  const std::string run_id = status.at("run_id");
  print_warnings("run " + run_id, status.at("warnings"));
  print_note(fmt::format("{} retries {} ({}), and reuses {} of {} slices", run_id,
                         status.at("retried_run_id").get<std::string>(),
                         escape_control_characters(status.at("name").get<std::string>()),
                         status.value("reused_slice_count", 0), status.at("slice_count").dump()));
  if (status.at("state") == "failed" || status.at("state") == "cancelled") {
    print_warnings("run " + run_id, {fmt::format("this retry has ended too, as {}; retry {} next",
                                                 status["state"].get<std::string>(), run_id)});
  }
  for (const json& continuation : status.at("continuations")) {
    print_note(fmt::format("{} requeues the continuation {} ({})",
                           continuation.at("run_id").get<std::string>(),
                           continuation.at("retried_run_id").get<std::string>(),
                           escape_control_characters(continuation.at("name").get<std::string>())));
  }
  print_result(status, run_id);
}

struct RetryCommand {
  SelectedRuns runs;
  std::optional<std::string> request_id;

  void add_options(Command& command) {
    command.add_optional_text("--request-id", request_id,
                              "Of a further retry of one run. By default, each run has one retry");
    runs.add_options(command);
  }

  Result<ExitCode> execute() {
    // A continuation is refused until its predecessor has a retry.
    return runs.apply_operation([&](const RemoteRun& run) { return run.retry(request_id); },
                                print_retry, /*repeats_conflicts=*/true);
  }
};

struct CancelCommand : SelectedRuns {
  Result<ExitCode> execute() { return apply_operation(&RemoteRun::cancel, print_run_summary); }
};

// The deletion of its predecessor fails a queued run, which then has no result to protect.
bool has_failed_for_predecessor(const RemoteRun& run) {
  const Result<json> status = run.get_status();
  return status && status->at("state") == "failed" && status->at("accepted_count") == 0 &&
         status->at("error").at("code").get<std::string>().starts_with("predecessor_");
}

struct DeleteCommand : SelectedRuns {
  Result<ExitCode> execute() {
    const auto delete_run = [](RemoteRun run) -> Result<json> {
      Result<void> outcome = run.remove();
      if (!outcome && outcome.error().code == ErrorCode::kConflict &&
          has_failed_for_predecessor(run)) {
        run.set_expected_states("failed");
        outcome = run.remove();
      }
      RETURN_IF_ERROR(outcome);
      return json{{"run_id", run.get_id()}, {"deleted", true}};
    };
    return apply_operation(delete_run, [](const json& answer) {
      print_result(answer, answer.at("run_id").get<std::string>() + " deleted");
    });
  }
};

}  // namespace

void add_control_commands(Command& parent) {
  parent.add_command<UpdateCommand>("update", "Change the priority, deadline or retention of runs");
  parent.add_command<HoldCommand<true>>("hold",
                                        "Free the slots of runs, and keep their saved slices");
  parent.add_command<HoldCommand<false>>("release", "Let held runs continue");
  parent.add_command<RetryCommand>(
      "retry", "Make new runs of failed or cancelled ones, which reuse their saved slices");
  parent.add_command<CancelCommand>("cancel", "Cancel runs; one that has ended keeps its outcome");
  parent.add_command<DeleteCommand>(
      "delete", "Cancel runs if they are active, and delete their data permanently");
}

}  // namespace parareal::cli
