#include "cli/commands/selected_runs.h"

#include <optional>

#include "cli/commands/run_report.h"
#include "cli/support/console.h"
#include "cli/support/parallel.h"

namespace parareal::cli {
namespace {

constexpr int kRequestThreadCount = 16;

}  // namespace

void SelectedRuns::add_options(Command& command) {
  selector.add_options(command);
  connection.add_options(command);
}

Result<ExitCode> SelectedRuns::apply_operation(const Operation& operation, const Printer& print,
                                               bool repeats_conflicts) {
  const Result<ClusterClient*> client = connection.get_client();
  RETURN_IF_ERROR(client);
  const Result<std::optional<ExitCode>> prefix_exit_code =
      report_unknown_prefixes(selector, **client);
  RETURN_IF_ERROR(prefix_exit_code);
  const Result<std::vector<std::string>> run_ids = selector.select_run_ids(**client);
  RETURN_IF_ERROR(run_ids);
  std::vector<std::optional<Result<nlohmann::json>>> answers(run_ids->size());
  const auto apply_to_run = [&](int index) -> Result<void> {
    const auto& answer = answers[index];
    if (answer && (*answer || answer->error().code != ErrorCode::kConflict)) return {};
    Result<RemoteRun> run = RemoteRun::create(**client, (*run_ids)[index]);
    RETURN_IF_ERROR(run);
    // The state is the only selected property that can have changed since the list.
    if (selector.get_states()) run->set_expected_states(*selector.get_states());
    answers[index] = operation(*run);
    return {};
  };
  const int run_count = static_cast<int>(answers.size());
  Result<void> outcome = run_in_parallel(run_count, kRequestThreadCount, apply_to_run);
  if (outcome && repeats_conflicts && run_count > 1)
    outcome = run_in_parallel(run_count, /*thread_count=*/1, apply_to_run);
  std::optional<ExitCode> exit_code = *prefix_exit_code;
  for (const std::optional<Result<nlohmann::json>>& answer : answers) {
    if (!answer) continue;
    if (*answer) {
      print(**answer);
      continue;
    }
    if (answers.size() == 1) return answer->error();
    print_error(answer->error());
    exit_code = exit_code.value_or(get_exit_code(answer->error().code));
  }
  RETURN_IF_ERROR(outcome);
  return exit_code.value_or(ExitCode::kSuccess);
}

Result<std::optional<ExitCode>> report_unknown_prefixes(RunSelector& selector,
                                                        ClusterClient& client) {
  const Result<std::vector<Error>> errors = selector.remove_unknown_prefixes(client);
  RETURN_IF_ERROR(errors);
  for (const Error& error : *errors) print_error(error);
  return errors->empty() ? std::nullopt : std::optional(get_exit_code(ErrorCode::kNotFound));
}

void print_run_summary(const nlohmann::json& status) {
  print_result(status, format_run_summary(status));
}

}  // namespace parareal::cli
