#include "cli/commands/run_report.h"

#include <algorithm>

#include "cli/support/console.h"
#include "cli/support/progress_bars.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// The refresh interval grows with the number of runs, which bounds the load on the cluster.
constexpr double kMinRefreshIntervalS = 0.5;
constexpr double kRefreshIntervalPerRunS = 0.05;
constexpr double kMaxRefreshIntervalS = 20;

bool is_active(const json& status) {
  return status.is_null() || !is_final_state(status.at("state").get<std::string>());
}

std::string format_measures(const json& status) {
  return fmt::format("error bound {:.3g}, W {:.2f}", status.at("error_bound").get<double>(),
                     status.at("work_ratio").get<double>());
}

Progress describe_progress(const json& status) {
  return {status.at("name"), status.at("accepted_count"), status.at("slice_count"),
          fmt::format("{}, {}", status.at("state").get<std::string>(), format_measures(status))};
}

}  // namespace

Result<std::vector<json>> wait_for_runs(Connection& connection,
                                        const std::vector<std::string>& run_ids,
                                        const std::function<void(size_t, json&)>& handle_outcome) {
  std::vector<RemoteRun> runs;
  for (const std::string& run_id : run_ids) {
    Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    runs.push_back(*std::move(run));
  }
  std::vector<json> statuses(runs.size());
  ProgressBars progress;
  while (true) {
    std::vector<Progress> bars;
    for (size_t index = 0; index < runs.size(); ++index) {
      if (is_active(statuses[index])) {
        Result<json> status = runs[index].get_status();
        RETURN_IF_ERROR(status);
        statuses[index] = *std::move(status);
        if (handle_outcome && !is_active(statuses[index])) handle_outcome(index, statuses[index]);
      }
      bars.push_back(describe_progress(statuses[index]));
    }
    progress.update(std::move(bars));

    const auto active = std::ranges::find_if(statuses, is_active);
    if (active == statuses.end()) return statuses;
    // No slice has this index, so the request returns when the run ends or the interval is over.
    const double interval_s =
        std::clamp(kRefreshIntervalPerRunS * std::ranges::count_if(statuses, is_active),
                   kMinRefreshIntervalS, kMaxRefreshIntervalS);
    RETURN_IF_ERROR(
        runs[active - statuses.begin()].list_slices(active->at("slice_count"), interval_s));
  }
}

std::string format_run_summary(const json& status) {
  std::string text = fmt::format(
      "{} {}: {}, {}/{} slices, {}", status.value("run_id", "in-process"),
      status.at("name").get<std::string>(), status.at("state").get<std::string>(),
      status.at("accepted_count").dump(), status.at("slice_count").dump(), format_measures(status));
  if (status.contains("error")) {
    text += fmt::format("; {}: {}", status["error"].at("code").get<std::string>(),
                        status["error"].at("message").get<std::string>());
  }
  for (const char* key : {"output", "raw_directory"}) {
    if (status.contains(key)) text += ", written to " + status[key].get<std::string>();
  }
  return text;
}

void report_outcome(const json& status, ExitCode& exit_code) {
  print_result(status, format_run_summary(status));
  if (status.at("state") != "complete") exit_code = ExitCode::kFailure;
}

}  // namespace parareal::cli
