#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/results/verification.h"
#include "cli/support/console.h"
#include "protocol/slices/thinning.h"

namespace parareal::cli {
namespace {

std::string format_report(const nlohmann::json& report) {
  std::string text =
      fmt::format("{} {}verified: {} slices, ", report.at("run_id").get<std::string>(),
                  report.at("partial") ? "PARTIAL result " : "", report.at("slice_count").dump());
  if (report.contains("released_slice_count"))
    text += fmt::format("{} of them released, ", report["released_slice_count"].dump());
  if (report.contains("true_error")) {
    text += fmt::format("true error {:.3g} <= ", report["true_error"].get<double>());
  }
  const double error_bound = report.at("error_bound");
  text += fmt::format("error bound {:.3g} <= tolerance {}",
                      report.value("own_error_bound", error_bound), report.at("tolerance").dump());
  if (!report.contains("own_error_bound")) return text;
  return text +
         fmt::format(" from its initial state; {:.3g} with the inherited error", error_bound);
}

struct VerifyCommand {
  Connection connection;
  std::string run_id;
  ReadOptions read_options;
  VerificationOptions options;

  void add_options(Command& command) {
    command.add_required("RUN", run_id, "Run ID, or a unique prefix of it")
        .add_flag("--serial", options.compares_with_serial,
                  "Also measure the true error against the serial solve")
        .add_flag("--recompute", options.recomputes_outputs,
                  "Also repeat each slice's fine solve, in parallel");
    read_options.add_options(command);
    connection.add_options(command);
  }

  Result<nlohmann::json> verify_run(const RemoteRun& run) const {
    Result<SavedResult> result = SavedResult::open(run, read_options);
    RETURN_IF_ERROR(result);
    return verify_result(*result, options);
  }

  Result<ExitCode> execute() {
    const Result<RemoteRun> run = connection.find_run(run_id);
    RETURN_IF_ERROR(run);
    Result<nlohmann::json> report = verify_run(*run);
    // The run may have been thinned meanwhile.
    if (!report && is_released_state_error(report.error())) {
      read_options.reads_only_kept_states = true;
      report = verify_run(*run);
    }
    if (!report && report.error().code == ErrorCode::kDataLoss) {
      const std::string& message = report.error().message;
      print_result({{"run_id", run->get_id()},
                    {"verified", false},
                    {"error", {{"code", "check_failed"}, {"message", message}}}},
                   fmt::format("{} FAILED verification: {}", run->get_id(), message));
      return ExitCode::kFailure;
    }
    RETURN_IF_ERROR(report);
    report->update({{"run_id", run->get_id()}, {"verified", true}});
    print_result(*report, format_report(*report));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_verify_command(Command& parent) {
  parent.add_command<VerifyCommand>("verify",
                                    "Re-check a run's certificate chain from the stored bytes");
}

}  // namespace parareal::cli
