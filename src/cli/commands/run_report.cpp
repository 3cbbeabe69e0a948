#include "cli/commands/run_report.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/progress_bars.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// The refresh interval grows with the number of runs, which bounds the load on the cluster.
constexpr double kMinRefreshIntervalS = 0.5;
constexpr double kRefreshIntervalPerRunS = 0.05;
constexpr double kMaxRefreshIntervalS = 20;
constexpr double kMaxRetryTimeoutPerRunS = 5;  // While other runs await their turn.
constexpr double kHandlerRetryDelayS = 10;
// With more pending runs, one brief list replaces the polls of those that are still queued.
constexpr int kMaxPolledRunCount = 64;

constexpr const char* kMissingRunCode = "not_found";

bool is_unavailable_error(const Result<void>& result) {
  return !result && result.error().code == ErrorCode::kUnavailable;
}

bool is_active(const json& status) {
  return status.is_null() || !is_final_state(status.at("state").get<std::string>());
}

std::string format_measures(const json& status) {
  return fmt::format("error bound {:.3g}, W {:.2f}", status.at("error_bound").get<double>(),
                     status.at("work_ratio").get<double>());
}

Progress describe_progress(const json& status) {
  return {status.at("name"), status.at("accepted_count"), status.at("slice_count"),
          fmt::format("{}, {}", format_run_state(status), format_measures(status))};
}

// The final status of a run that was deleted. `last_status` may be null.
json make_missing_status(const std::string& run_id, const json& last_status, const Error& error) {
  json status{{"run_id", run_id}, {"name", ""},       {"accepted_count", 0},
              {"slice_count", 0}, {"error_bound", 0}, {"work_ratio", 0}};
  if (!last_status.is_null()) status.update(last_status);
  status["state"] = "failed";
  status["error"] = {{"code", kMissingRunCode}, {"message", error.message}};
  return status;
}

struct AwaitedRun {
  RemoteRun run;
  json status = nullptr;  // Null until the run has answered.
  bool is_unavailable = false;
  bool is_handled = false;
  std::optional<Stopwatch> time_since_handler_error = std::nullopt;

  bool is_pending() const { return is_active(status) || is_unavailable; }

  bool needs_poll() const {
    return is_pending() || (!is_handled && time_since_handler_error &&
                            time_since_handler_error->get_elapsed_s() >= kHandlerRetryDelayS);
  }

  // Returns only those errors of `handle_outcome` that are kUnavailable.
  Result<void> poll(size_t index, const OutcomeHandler& handle_outcome) {
    if (is_active(status)) {
      Result<json> new_status = run.get_status();
      if (!new_status && new_status.error().code == ErrorCode::kNotFound)
        new_status = make_missing_status(run.get_id(), status, new_status.error());
      RETURN_IF_ERROR(new_status);
      status = *std::move(new_status);
      if (is_active(status)) return {};
    }
    Result<void> result = handle_outcome ? handle_outcome(index, status) : Result<void>();
    if (is_unavailable_error(result)) return result;
    is_handled = static_cast<bool>(result);
    time_since_handler_error.emplace();
    return {};
  }
};

// Lasts from the end of the first failed poll to the next round with a successful one.
struct Outage {
  Stopwatch time;
  std::optional<size_t> download_index;  // The last run whose poll failed after some responses.
  bool has_retried_download = false;
};

// Empty after an error, which the runs' own polls then handle.
std::set<std::string> list_queued_run_ids(ClusterClient& client) {
  std::set<std::string> run_ids;
  const Result<json> list = client.call("GET", "/v1/runs?brief=1&state=queued");
  for (const json& run : list ? list->at("runs") : json::array()) run_ids.insert(run.at("run_id"));
  return run_ids;
}

// Returns when a run that answers has ended, or after the refresh interval.
Result<void> wait_for_refresh(const std::vector<AwaitedRun>& runs) {
  const auto is_running = [](const AwaitedRun& run) {
    return is_active(run.status) && !run.is_unavailable;
  };
  const auto running = std::ranges::find_if(runs, is_running);
  if (running == runs.end()) {
    if (std::ranges::none_of(runs, &AwaitedRun::is_pending)) return {};
    return sleep_interruptibly(std::chrono::seconds(1));
  }
  const double interval_s =
      std::clamp(kRefreshIntervalPerRunS * std::ranges::count_if(runs, is_running),
                 kMinRefreshIntervalS, kMaxRefreshIntervalS);
  // No slice has this index.
  const Result<SliceList> list =
      running->run.list_slices(running->status.at("slice_count"), interval_s);
  if (list || list.error().code == ErrorCode::kNotFound) return {};  // The next poll reports that.
  return list.error();
}

Result<void> poll_runs(ClusterClient& client, double retry_timeout_s, std::vector<AwaitedRun>& runs,
                       const OutcomeHandler& handle_outcome) {
  ProgressBars progress;
  std::unique_ptr<Outage> outage;
  while (const auto pending_count = std::ranges::count_if(runs, &AwaitedRun::is_pending)) {
    const bool is_last = std::ranges::count(runs, false, &AwaitedRun::is_handled) == 1;
    client.set_retry_timeout_s(
        is_last ? retry_timeout_s
                : std::min(retry_timeout_s / pending_count, kMaxRetryTimeoutPerRunS));
    const auto is_retryable = [&](const Result<void>& result) {
      return is_unavailable_error(result) && !is_last && client.has_connected();
    };
    bool has_answer = false;
    std::string last_message;
    std::vector<Progress> bars;
    const std::set<std::string> queued_ids =
        pending_count > kMaxPolledRunCount ? list_queued_run_ids(client) : std::set<std::string>();
    for (size_t index = 0; index < runs.size(); ++index) {
      AwaitedRun& run = runs[index];
      if (!run.status.is_null() && !run.is_unavailable && queued_ids.contains(run.run.get_id())) {
        has_answer = true;
      } else if (run.needs_poll()) {
        // A retry of the handler that fails locally says nothing about the cluster.
        const bool was_pending = run.is_pending();
        const int64_t success_count = client.get_success_count();
        const Result<void> result = run.poll(index, handle_outcome);
        run.is_unavailable = !result;
        has_answer |= result && was_pending;
        if (!result) {
          if (!is_retryable(result)) return result;
          last_message = result.error().message;
          if (outage && client.get_success_count() > success_count) outage->download_index = index;
          if (!outage) outage = std::make_unique<Outage>();
        }
      }
      if (!run.status.is_null()) bars.push_back(describe_progress(run.status));
    }
    if (outage && !has_answer &&
        outage->time.get_elapsed_s() + client.get_retry_timeout_s() >= retry_timeout_s) {
      const std::optional<size_t> index = outage->download_index;
      if (!index || std::exchange(outage->has_retried_download, true)) {
        return make_error(ErrorCode::kUnavailable,
                          "no run has answered for {:.0f} s; last error: {}", retry_timeout_s,
                          last_message);
      }
      // Several short outages look like one lasting fault of a download's later request. An attempt
      // with the whole timeout for each request fails only in the second case.
      client.set_retry_timeout_s(retry_timeout_s);
      has_answer = static_cast<bool>(runs[*index].poll(*index, handle_outcome));
      runs[*index].is_unavailable = !has_answer;
    }
    progress.update(std::move(bars));
    if (Result<void> result = wait_for_refresh(runs); !result && !is_retryable(result))
      return result;
    if (has_answer) outage.reset();
  }
  return {};
}

}  // namespace

Result<std::vector<json>> wait_for_runs(Connection& connection,
                                        const std::vector<std::string>& run_ids,
                                        const OutcomeHandler& handle_outcome) {
  const Result<ClusterClient*> client = connection.get_client();
  RETURN_IF_ERROR(client);
  std::vector<AwaitedRun> runs;
  for (const std::string& run_id : run_ids) {
    Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    runs.push_back({.run = *std::move(run)});
  }
  const double retry_timeout_s = (*client)->get_retry_timeout_s();
  const Result<void> result = poll_runs(**client, retry_timeout_s, runs, handle_outcome);
  (*client)->set_retry_timeout_s(retry_timeout_s);
  std::vector<json> statuses;
  statuses.reserve(runs.size());
  for (AwaitedRun& run : runs) statuses.push_back(std::move(run.status));
  if (std::ranges::any_of(statuses, is_active)) return result.error();
  return statuses;
}

Result<void> check_run_exists(const json& status) {
  if (status.value(json::json_pointer("/error/code"), "") != kMissingRunCode) return {};
  return Error{ErrorCode::kNotFound, status.at("error").at("message")};
}

std::string format_run_state(const json& status) {
  return status.value("held", false) ? "held" : status.at("state").get<std::string>();
}

std::string format_run_settings(const json& status) {
  std::string text = "priority " + status.at("priority").get<std::string>();
  if (status.contains("deadline_at_ms")) text += ", " + format_deadline_slack(status);
  if (status.contains("retention_days"))
    text +=
        fmt::format(", kept for {:g} days after its end", status["retention_days"].get<double>());
  return text;
}

std::string format_run_summary(const json& status) {
  std::string text = fmt::format(
      "{} {}: {}, {}/{} slices, {}", status.value("run_id", "in-process"),
      status.at("name").get<std::string>(), format_run_state(status),
      status.at("accepted_count").dump(), status.at("slice_count").dump(), format_measures(status));
  if (status.contains("error")) {
    text += fmt::format("; {}: {}", status["error"].at("code").get<std::string>(),
                        status["error"].at("message").get<std::string>());
  }
  if (status.contains("delivery")) {
    const json& delivery = status["delivery"];
    const std::string url = delivery.value("url", delivery.at("deliver_to"));
    text +=
        delivery.at("state") == "delivered"
            ? "; delivered to " + url
            : fmt::format("; {} slices delivered to {}", delivery.at("slice_count").dump(), url);
    if (delivery.contains("error"))
      text += "; delivery is retrying: " + delivery["error"].get<std::string>();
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
