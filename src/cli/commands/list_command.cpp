#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/selected_runs.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

std::vector<std::string> format_row(const nlohmann::json& run) {
  std::vector<std::string> row{run.at("run_id"), run.value("name", ""), run.value("owner", ""),
                               format_run_state(run)};
  if (!run.contains("accepted_count")) return row;  // Its record holders are unavailable.
  const int64_t finish_ms = run.value("finished_at_ms", run.value("expected_finish_at_ms", 0L));
  row.insert(row.end(),
             {fmt::format("{}/{}", run.at("accepted_count").dump(), run.at("slice_count").dump()),
              fmt::format("{:.3g}", run.at("error_bound").get<double>()),
              fmt::format("{:.2f}", run.at("work_ratio").get<double>()),
              finish_ms > 0 ? format_time(finish_ms) : "-"});
  return row;
}

struct ListCommand : SelectedRuns {
  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<nlohmann::json> list = selector.list_runs(**client);
    RETURN_IF_ERROR(list);
    std::vector<std::vector<std::string>> rows{
        {"RUN", "NAME", "OWNER", "STATE", "SLICES", "BOUND", "W", "FINISH"}};
    for (const nlohmann::json& run : list->at("runs")) rows.push_back(format_row(run));
    print_result(*list, format_table(rows));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_list_command(Command& parent) { parent.add_command<ListCommand>("list", "List the runs"); }

}  // namespace parareal::cli
