#include "cli/client/connection.h"
#include "cli/client/run_selector.h"
#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/selected_runs.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

constexpr double kDeliveryPollS = 2;

// Does nothing for a run without deliver_to.
Result<void> wait_for_delivery(Connection& connection, nlohmann::json& status) {
  const Result<RemoteRun> run = connection.get_run(status.at("run_id"));
  RETURN_IF_ERROR(run);
  bool has_warned = false;
  while (status.contains("delivery") && status["delivery"].at("state") != "delivered") {
    if (status["delivery"].contains("error") && !std::exchange(has_warned, true)) {
      print_warnings("run " + run->get_id(),
                     {"delivery is retrying: " + status["delivery"]["error"].get<std::string>()});
    }
    Result<nlohmann::json> delivery = run->get_delivery(kDeliveryPollS);
    RETURN_IF_ERROR(delivery);
    status["delivery"] = *std::move(delivery);
  }
  return {};
}

struct WaitCommand {
  Connection connection;
  RunSelector selector;
  bool awaits_delivery = false;

  void add_options(Command& command) {
    selector.add_options(command);
    command.add_flag("--delivered", awaits_delivery,
                     "Also wait until the store of deliver_to has confirmed each run");
    connection.add_options(command, kLongRetryTimeoutS);
  }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    Result<std::optional<ExitCode>> error_exit_code = report_unknown_prefixes(selector, **client);
    RETURN_IF_ERROR(error_exit_code);
    // First, or a concurrent submission could add members that are not awaited.
    const Result<int> missing_count = selector.count_missing_members(**client);
    RETURN_IF_ERROR(missing_count);
    const Result<std::vector<std::string>> run_ids =
        selector.select_run_ids(**client, /*omits_retried_runs=*/true);
    RETURN_IF_ERROR(run_ids);
    Result<std::vector<nlohmann::json>> statuses = wait_for_runs(connection, *run_ids);
    RETURN_IF_ERROR(statuses);
    ExitCode exit_code = ExitCode::kSuccess;
    for (nlohmann::json& status : *statuses) {
      Result<void> outcome = check_run_exists(status);
      if (outcome && awaits_delivery) outcome = wait_for_delivery(connection, status);
      if (outcome) {
        report_outcome(status, exit_code);
        continue;
      }
      if (outcome.error().code != ErrorCode::kNotFound) return outcome.error();
      print_error(outcome.error());
      *error_exit_code = get_exit_code(ErrorCode::kNotFound);
    }
    if (const std::optional<ExitCode> code = *error_exit_code) return *code;
    if (*missing_count == 0) return exit_code;
    print_warnings(
        "the ensemble is incomplete",
        {fmt::format("{} of its members were deleted or never submitted", *missing_count)});
    return ExitCode::kFailure;
  }
};

}  // namespace

void add_wait_command(Command& parent) {
  parent.add_command<WaitCommand>("wait",
                                  "Wait until the runs end; succeed only if all are complete");
}

}  // namespace parareal::cli
