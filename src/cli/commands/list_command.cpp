#include <climits>

#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/selected_runs.h"
#include "cli/results/ensemble_fetch.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

std::vector<std::string> format_row(const nlohmann::json& run) {
  std::vector<std::string> row{run.at("run_id"), run.value("name", ""), run.value("owner", ""),
                               format_run_state(run)};
  if (!run.contains("accepted_count"))
    return row;  // The list is brief, or its holders are unavailable.
  const int64_t finish_ms = run.value("finished_at_ms", run.value("expected_finish_at_ms", 0L));
  row.insert(row.end(),
             {fmt::format("{}/{}", run.at("accepted_count").dump(), run.at("slice_count").dump()),
              fmt::format("{:.3g}", run.at("error_bound").get<double>()),
              fmt::format("{:.2f}", run.at("work_ratio").get<double>()),
              finish_ms > 0 ? format_time(finish_ms) : "-"});
  return row;
}

Result<ExitCode> print_ensembles(ClusterClient& client) {
  const Result<nlohmann::json> list = client.call("GET", "/v1/ensembles");
  RETURN_IF_ERROR(list);
  std::vector<std::vector<std::string>> rows{
      {"ENSEMBLE", "NAME", "OWNER", "STATE", "SUBMITTED", "MEMBERS"}};
  for (const nlohmann::json& ensemble : list->at("ensembles")) {
    rows.push_back({ensemble.at("ensemble_id"), ensemble.at("name"), ensemble.at("owner"),
                    ensemble.at("state"), format_time(ensemble.at("submitted_at_ms")),
                    format_state_counts(ensemble)});
  }
  print_result(*list, format_table(rows));
  return ExitCode::kSuccess;
}

struct ListCommand : SelectedRuns {
  bool lists_ensembles = false;
  RunSelector::ListOptions options;

  void add_options(Command& command) {
    SelectedRuns::add_options(command);
    command
        .add_number("--limit", options.newest_count, 1, INT_MAX,
                    "Only this many of the newest runs")
        .add_flag("--brief", options.is_brief,
                  "Omit the runs' progress, which is much faster for thousands of runs");
    command.add_flag("--ensembles", lists_ensembles, "List the ensembles instead, one in each row");
  }

  Result<ExitCode> execute() {
    if (lists_ensembles && !selector.is_empty())
      return make_error(ErrorCode::kInvalidArgument,
                        "--ensembles excludes the options that select runs");
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    if (lists_ensembles) return print_ensembles(**client);
    const Result<nlohmann::json> runs = selector.list_runs(**client, options);
    RETURN_IF_ERROR(runs);
    std::vector<std::vector<std::string>> rows{
        {"RUN", "NAME", "OWNER", "STATE", "SLICES", "BOUND", "W", "FINISH"}};
    for (const nlohmann::json& run : *runs) rows.push_back(format_row(run));
    print_result({{"runs", *runs}}, format_table(rows));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_list_command(Command& parent) { parent.add_command<ListCommand>("list", "List the runs"); }

}  // namespace parareal::cli
