#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/commands/single_run_command.h"
#include "cli/support/console.h"
#include "job/scheme_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxActivityLineCount = 24;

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

bool is_waiting(const json& slice) { return slice.at("phase") == "waiting_for_predecessor"; }

std::string describe_phase(const json& slice) {
  std::string text = slice.at("phase");
  if (is_waiting(slice)) {
    text = fmt::format("{}waiting for {}", slice.at("fine_solve_count") > 0 ? "solved, " : "",
                       slice.contains("waits_for")
                           ? fmt::format("slice {} on {}", slice["waits_for"]["slice_index"].dump(),
                                         slice["waits_for"]["node"].get<std::string>())
                           : "its start state");
  }
  if (slice.contains("gang_size")) text += " on a gang of " + slice["gang_size"].dump();
  if (slice.contains("blocking_run_id"))
    text += " behind run " + slice["blocking_run_id"].get<std::string>();
  return text;
}

// Consecutive slices that wait after equally many fine solves share the row of the first.
bool can_share_row(const json& first, const json& slice) {
  return is_waiting(first) && slice.contains("waits_for") &&
         first.at("fine_solve_count") == slice.at("fine_solve_count");
}

std::string format_activity(const json& activity, bool is_single_sweep) {
  std::vector<std::vector<std::string>> rows{{"SLICE", "NODE", "SWEEPS", "FINE SOLVES", "PHASE"}};
  size_t index = 0;
  while (index < activity.size() && rows.size() <= kMaxActivityLineCount) {
    const json& first = activity[index];
    std::string range = first.at("slice_index").dump();
    std::string node_name = first.at("node");
    for (++index; index < activity.size() && can_share_row(first, activity[index]); ++index) {
      range = first.at("slice_index").dump() + "-" + activity[index].at("slice_index").dump();
      node_name = "-";
    }
    // The later inputs of a single sweep only extend its window.
    const int input_count = first.at("consumed_input_count");
    const int sweep_count = is_single_sweep ? std::min(input_count, 1) : input_count;
    rows.push_back({range, node_name, std::to_string(sweep_count),
                    first.at("fine_solve_count").dump(), describe_phase(first)});
  }
  std::string text = format_table(rows);
  if (index < activity.size()) text += fmt::format("\nand {} more slices", activity.size() - index);
  return text;
}

std::string format_status(const json& status) {
  std::string text = format_run_summary(status);
  if (status.value("gang_size", 0) > 0 || status.value("gang_wasted_slot_s", 0.0) > 0) {
    const int gang_count = status.value("gang_count", 1);
    text +=
        fmt::format("\n{} slots in {} gang{}; gangs have wasted {} of slot time, {:.2f} beyond W",
                    status.at("gang_size").dump(), gang_count, gang_count == 1 ? "" : "s",
                    format_duration(status.at("gang_wasted_slot_s")),
                    status.at("gang_waste_ratio").get<double>());
  }
  text += fmt::format("\nowner {}, {}, tolerance {}", status.at("owner").get<std::string>(),
                      format_run_settings(status), status.at("tolerance").dump());
  if (status.contains("scheme")) text += "\n" + summarize_scheme(status["scheme"]);
  for (const auto& [key, label] : {std::pair{"submitted_at_ms", "submitted"},
                                   {"expected_finish_at_ms", "expected finish"},
                                   {"finished_at_ms", "finished"}}) {
    if (status.contains(key)) text += fmt::format("\n{} {}", label, format_time(status[key]));
  }
  if (status.contains("ensemble")) {
    const json& member = status["ensemble"];
    text += fmt::format("\nmember {} of the ensemble {} ({}), with {}",
                        member.at("member_index").dump(), member.at("name").get<std::string>(),
                        member.at("ensemble_id").get<std::string>(),
                        member.value("settings", json::object()).dump());
  }
  if (status.contains("retried_run_id")) {
    text += fmt::format("\nretries run {}, and reuses {} of its slices",
                        status["retried_run_id"].get<std::string>(),
                        status.value("reused_slice_count", 0));
  }
  if (status.contains("queue_position"))
    text += fmt::format("\nposition {} in the queue", status["queue_position"].get<int>());
  if (status.value("held", false)) {
    text += "\nwaits for `parareal release`";
  } else if (status.value("awaits_predecessor", false)) {
    text += "\nwaits for run " + status.at("predecessor_run_id").get<std::string>();
    if (status.contains("predecessor_name"))
      text += fmt::format(" ({})", status["predecessor_name"].get<std::string>());
  }
  if (status.contains("bundle_sha256")) {
    text += fmt::format("\nbundle {:.16}, isolation {}", status["bundle_sha256"].get<std::string>(),
                        status.at("isolation").get<std::string>());
  }
  if (const int interval = status.value("keep_every_slices", 1); interval > 1) {
    text += fmt::format("\n{} of {} slices thinned to keep_every_slices={}",
                        status.at("thinned_slice_count").dump(), status.at("slice_count").dump(),
                        interval);
  }
  if (status.contains("stall_cause"))
    text += "\nstalled: " + status["stall_cause"].get<std::string>();
  if (const int count = status.value("recomputing_slice_count", 0); count > 0) {
    text += fmt::format("\nrecomputing {} lost slices, from slice {}", count,
                        status.at("accepted_count").get<int>() - count);
  }
  if (const int count = status.at("degraded_slice_count"); count > 0) {
    text += fmt::format(
        "\n{} slices have fewer than two copies on live nodes of different failure domains", count);
  }
  if (const int count = status.value("degraded_input_count", 0); count > 0) {
    text += fmt::format(
        "\n{} inputs have fewer than two copies on live nodes of different failure domains", count);
  }
  if (const int count = status.value("retired_holder_count", 0); count > 0) {
    text += fmt::format("\n{} holders of the run's record are on retired disks", count);
  }
  if (const int count = status.value("missing_holder_count", 0); count > 0)
    text += fmt::format("\nthe run's record lacks {} holders", count);
  if (!status.value("activity", json()).empty())
    text += "\n" +
            format_activity(status["activity"], status.at("scheme").at("method") == "single-sweep");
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
