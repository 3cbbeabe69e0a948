#include <algorithm>

#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/trace/merged_trace.h"
#include "common/atomic_file.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr double kSecondsPerMicrosecond = 1e-6;

std::string find_last_run_id(const std::vector<TaskSpan>& spans) {
  const auto last_span = std::ranges::max_element(
      spans, {}, [](const TaskSpan& span) { return span.outcome == "finished" ? span.end_us : 0; });
  return last_span == spans.end() ? "" : last_span->run_id;
}

json summarize_path(const std::vector<PathSegment>& path) {
  std::array<int64_t, kPathCategoryNames.size()> durations_us{};
  for (const PathSegment& segment : path) {
    durations_us[static_cast<size_t>(segment.category)] += segment.end_us - segment.start_us;
  }
  const auto total_us = static_cast<double>(path.back().end_us - path.front().start_us);
  json summary{{"run_id", path.back().span->run_id},
               {"duration_s", total_us * kSecondsPerMicrosecond},
               {"first_slice_index", path.front().span->slice_index},
               {"last_slice_index", path.back().span->slice_index}};
  for (size_t index = 0; index < durations_us.size(); ++index) {
    summary["shares"][std::string(kPathCategoryNames[index])] = durations_us[index] / total_us;
  }
  return summary;
}

std::string format_summary(const json& summary) {
  const json& path = summary.at("critical_path");
  const double duration_s = path.at("duration_s");
  std::vector<std::vector<std::string>> rows{{"PART", "SHARE", "TIME"}};
  for (const std::string_view name : kPathCategoryNames) {
    const double share = path.at("shares").at(std::string(name));
    rows.push_back({std::string(name), fmt::format("{:.1f}%", 100 * share),
                    format_duration(share * duration_s)});
  }
  return fmt::format("{} task spans; the critical path of run {} covers slices {} to {} in {}\n{}",
                     summary.at("span_count").dump(), path.at("run_id").get<std::string>(),
                     path.at("first_slice_index").dump(), path.at("last_slice_index").dump(),
                     format_duration(duration_s), format_table(rows));
}

struct TraceCommand {
  Connection connection;
  std::string run_id;
  std::string output_path;

  void add_options(Command& command) {
    command.add_option("RUN", run_id, "Run ID (default: the run with the latest task)")
        .add_option("--output", output_path, "Write all nodes' tasks as JSON that Perfetto opens");
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    if (!run_id.empty()) {
      const Result<RemoteRun> run = connection.get_run(run_id);
      RETURN_IF_ERROR(run);
      run_id = run->get_id();
    }
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<MergedTrace> trace = collect_traces(**client);
    RETURN_IF_ERROR(trace);
    if (!trace->missing_node_names.empty()) {
      print_note(fmt::format("warning: the trace lacks the nodes {}, which do not answer",
                             fmt::join(trace->missing_node_names, ", ")));
    }

    const std::vector<PathSegment> path =
        find_critical_path(trace->spans, run_id.empty() ? find_last_run_id(trace->spans) : run_id);
    if (path.empty()) {
      return make_error(ErrorCode::kNotFound,
                        "no node has a finished task of {} in its trace, which holds only recent "
                        "tasks since the node's start",
                        run_id.empty() ? "any run" : "run " + run_id);
    }
    if (!output_path.empty()) {
      RETURN_IF_ERROR(replace_file(output_path, format_trace_file(*trace, path)));
    }
    const json summary{{"span_count", trace->spans.size()},
                       {"missing_nodes", trace->missing_node_names},
                       {"critical_path", summarize_path(path)}};
    print_result(summary, format_summary(summary));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_trace_command(Command& parent) {
  parent.add_command<TraceCommand>("trace",
                                   "Merge the nodes' task traces and find a run's critical path");
}

}  // namespace parareal::cli
