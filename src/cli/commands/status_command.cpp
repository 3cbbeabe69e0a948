#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/single_run_command.h"
#include "cli/support/console.h"
#include "job/scheme_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxActivityLineCount = 12;

// Each slice that waits for its predecessor also gets the node on which that one is.
void add_dependencies(json& activity) {
  for (size_t index = 1; index < activity.size(); ++index) {
    const json& previous = activity[index - 1];
    if (activity[index].at("phase") == "waiting_for_predecessor" &&
        previous.at("slice_index").get<int>() + 1 == activity[index].at("slice_index")) {
      activity[index]["waits_for"] = {{"slice_index", previous.at("slice_index")},
                                      {"node", previous.at("node")}};
    }
  }
}

std::string format_activity(const json& activity) {
  std::vector<std::vector<std::string>> rows{{"SLICE", "NODE", "SWEEPS", "FINE SOLVES", "PHASE"}};
  for (size_t index = 0; index < std::min(activity.size(), kMaxActivityLineCount); ++index) {
    const json& slice = activity[index];
    std::string phase = slice.at("phase");
    if (slice.contains("waits_for")) {
      phase = fmt::format("waiting for slice {} on {}", slice["waits_for"]["slice_index"].dump(),
                          slice["waits_for"]["node"].get<std::string>());
    }
    if (slice.contains("gang_size")) phase += " on a gang of " + slice["gang_size"].dump();
    if (slice.contains("blocking_run_id")) {
      phase += " behind run " + slice["blocking_run_id"].get<std::string>();
    }
    rows.push_back({slice.at("slice_index").dump(), slice.at("node"),
                    slice.at("consumed_input_count").dump(), slice.at("fine_solve_count").dump(),
                    phase});
  }
  return format_table(rows);
}

std::string format_status(const json& status) {
  std::string text = format_run_summary(status);
  if (status.value("gang_size", 0) > 0 || status.value("gang_wasted_slot_s", 0.0) > 0) {
    text +=
        fmt::format("\ngang of {} slots; gangs have wasted {} of slot time, {:.2f} beyond W",
                    status.at("gang_size").dump(), format_duration(status.at("gang_wasted_slot_s")),
                    status.at("gang_waste_ratio").get<double>());
  }
  text +=
      fmt::format("\nowner {}, priority {}, tolerance {}", status.at("owner").get<std::string>(),
                  status.at("priority").get<std::string>(), status.at("tolerance").dump());
  if (status.contains("scheme")) text += "\n" + summarize_scheme(status["scheme"]);
  for (const auto& [key, label] : {std::pair{"submitted_at_ms", "submitted"},
                                   {"expected_finish_at_ms", "expected finish"},
                                   {"finished_at_ms", "finished"}}) {
    if (status.contains(key)) text += fmt::format("\n{} {}", label, format_time(status[key]));
  }
  if (status.at("state") == "queued") {
    text += "\nwaits for run " + status.at("predecessor_run_id").get<std::string>();
  }
  if (status.contains("stall_cause"))
    text += "\nstalled: " + status["stall_cause"].get<std::string>();
  if (const int count = status.at("degraded_slice_count"); count > 0) {
    text += fmt::format("\n{} slices have fewer than two copies on live nodes", count);
  }
  if (!status.value("activity", json()).empty()) text += "\n" + format_activity(status["activity"]);
  return text;
}

Result<ExitCode> print_status(const RemoteRun& run) {
  Result<json> status = run.get_status("?activity=1");
  RETURN_IF_ERROR(status);
  if (status->contains("activity")) add_dependencies(status->at("activity"));
  print_result(*status, format_status(*status));
  return ExitCode::kSuccess;
}

}  // namespace

void add_status_command(Command& parent) {
  parent.add_command<SingleRunCommand<print_status>>(
      "status", "Show the state of a run, and what its slices wait for");
}

}  // namespace parareal::cli
