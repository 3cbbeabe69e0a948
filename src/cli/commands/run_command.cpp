#include <algorithm>
#include <map>
#include <set>

#include "cli/client/connection.h"
#include "cli/cluster/local_cluster.h"
#include "cli/commands/commands.h"
#include "cli/commands/run_report.h"
#include "cli/jobs/continuation.h"
#include "cli/jobs/job_file.h"
#include "cli/jobs/job_model.h"
#include "cli/jobs/submission.h"
#include "cli/results/fetch.h"
#include "cli/results/local_solve.h"
#include "cli/results/run_destinations.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/temporary_paths.h"
#include "common/limits.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// Only a configured cluster keeps its results, so any others are always written somewhere.
constexpr const char* kDefaultOutputDirectory = "parareal-results";
constexpr int kMinNodeCount = 2;
constexpr int kMaxDefaultNodeCount = 32;

// Returns any exception of `function` as an error, so that the other runs are still written.
Result<void> catch_exceptions(const std::function<Result<void>()>& function) try {
  RETURN_IF_ERROR(run_action([&]() -> Result<ExitCode> {
    if (const Result<void> result = function(); !result) return result.error();
    return ExitCode::kSuccess;
  }));
  return {};
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kIo, "unexpected exception: {}", exception.what());
} catch (...) {
  return make_error(ErrorCode::kIo, "unexpected exception of an unknown type");
}

// For a temporary cluster, after an interrupt.
bool may_have_unwritten_slices(ClusterClient& client, const std::set<std::string>& written_ids) {
  client.set_retry_timeout_s(1);
  Result<json> list = json();
  run_despite_interrupt([&] { list = client.call("GET", "/v1/runs"); });
  return !list || std::ranges::any_of(list->at("runs"), [&](const json& run) {
    return run.value("accepted_count", 1) > 0 && !written_ids.contains(run.at("run_id"));
  });
}

struct RunCommand {
  Connection connection;
  MemberSelection member_selection;
  std::vector<std::string> job_paths;
  std::optional<int> node_count;
  std::string output_directory;
  std::string raw_directory;
  bool is_in_process = false;

  void add_options(Command& command) {
    command.add_required("JOB", job_paths, "Job files")
        .add_number("--nodes", node_count, kMinNodeCount, kMaxNodeCount,
                    "Nodes of the temporary cluster (default: cores / slots_per_solve, 2 to 32)")
        .add_option("--output", output_directory, "Write NAME.nc for each job into this directory")
        .add_option("--raw", raw_directory, "Write NAME/slice_*.f64 into this directory")
        .add_flag("--in-process", is_in_process,
                  "Use no cluster and no artificial cost; the result has the same bits");
    member_selection.add_options(command);
    connection.add_options(command, kLongRetryTimeoutS);
  }

  Result<ExitCode> execute() {
    const CleanupProcess cleanup_process;
    if (is_in_process) enable_model_timeouts();
    const Result<std::vector<LoadedJob>> jobs =
        read_job_files(job_paths, connection, member_selection, /*request_id=*/"", is_in_process);
    RETURN_IF_ERROR(jobs);
    const bool needs_cluster = !is_in_process && !connection.is_configured();
    if ((needs_cluster || is_in_process) && output_directory.empty() && raw_directory.empty()) {
      output_directory = kDefaultOutputDirectory;
    }
    if (node_count && !needs_cluster) {
      print_note("warning: --nodes applies only to a temporary cluster, and none is started");
    }
    const Result<std::vector<OutputOptions>> outputs =
        prepare_run_destinations(*jobs, output_directory, raw_directory);
    RETURN_IF_ERROR(outputs);
    if (is_in_process) return run_in_process(*jobs, *outputs);

    TemporaryCluster cluster;
    if (needs_cluster) RETURN_IF_ERROR(start_cluster(cluster, *jobs));
    return run_on_cluster(*jobs, *outputs, cluster);
  }

  Result<void> start_cluster(TemporaryCluster& cluster, const std::vector<LoadedJob>& jobs) {
    const int slot_count =
        std::ranges::max_element(jobs, {}, &LoadedJob::slots_per_solve)->slots_per_solve;
    const int count = node_count.value_or(
        std::clamp(get_core_count() / slot_count, kMinNodeCount, kMaxDefaultNodeCount));
    print_note(fmt::format(
        "starting a temporary cluster of {} local nodes, each its own failure domain", count));
    const Result<fs::path> config_path = cluster.start(count, slot_count);
    RETURN_IF_ERROR(config_path);
    connection.set_config_path(*config_path);
    return {};
  }

  static Result<ExitCode> run_in_process(const std::vector<LoadedJob>& jobs,
                                         const std::vector<OutputOptions>& outputs) {
    for (const LoadedJob& job : jobs) RETURN_IF_ERROR(require_initial_state(job, "--in-process"));
    ExitCode exit_code = ExitCode::kSuccess;
    std::optional<Error> last_error;
    for (size_t index = 0; index < jobs.size(); ++index) {
      const Result<void> result = catch_exceptions([&]() -> Result<void> {
        const Result<json> status = solve_job_in_process(jobs[index], outputs[index]);
        RETURN_IF_ERROR(status);
        report_outcome(*status, exit_code);
        return {};
      });
      if (result) continue;
      last_error = result.error();
      if (!check_interrupt()) break;
      if (index + 1 < jobs.size()) print_note("warning: " + last_error->message);
    }
    if (last_error) return *last_error;
    return exit_code;
  }

  Result<ExitCode> run_on_cluster(const std::vector<LoadedJob>& jobs,
                                  const std::vector<OutputOptions>& outputs,
                                  TemporaryCluster& cluster) {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    std::vector<std::string> run_ids;
    std::vector<ReadOptions> read_options;
    std::vector<size_t> job_indexes;
    const auto add_run = [&](size_t job_index, const json& status) {
      run_ids.push_back(status.at("run_id"));
      job_indexes.push_back(job_index);
      ReadOptions& options = read_options.emplace_back();
      // The problem of a run that has not started is provisional.
      if (!status.value("awaits_predecessor", false) && !status.value("awaits_cpu_class", false))
        options.problem_sha256 = status.at("problem_sha256");
      print_note(
          fmt::format("submitted {} as {}", status.at("name").get<std::string>(), run_ids.back()));
    };
    // A failed submission must not keep the results of the acknowledged runs unwritten.
    const double retry_timeout_s = (*client)->get_retry_timeout_s();
    const Result<void> submitted = catch_exceptions([&] {
      return submit_jobs(**client, jobs, "", add_run, [&] {
        (*client)->set_retry_timeout_s(std::min(retry_timeout_s, kLongRetryTimeoutS));
      });
    });
    (*client)->set_retry_timeout_s(retry_timeout_s);
    if (!submitted) {
      if (run_ids.empty() || !check_interrupt()) return submitted.error();
      print_note(fmt::format("warning: only {} of {} jobs were submitted: {}", run_ids.size(),
                             jobs.size(), submitted.error().message));
    }
    // A write error is deferred, because returning stops a temporary cluster with the other runs.
    std::map<size_t, Error> write_errors;  // By job index.
    // A partial result is not written, since it would replace an earlier complete one.
    bool has_partial_result = false;
    std::set<std::string> written_ids;
    const auto write_result = [&](size_t run_index, json& status) -> Result<void> {
      const size_t index = job_indexes[run_index];
      has_partial_result |=
          status.at("state") != "complete" && status.value("accepted_count", 0) > 0;
      if (status.at("state") != "complete" || !outputs[index].require_destination()) return {};
      const Result<void> written = catch_exceptions([&]() -> Result<void> {
        const Result<json> summary = fetch_result(*connection.get_run(run_ids[run_index]),
                                                  read_options[run_index], outputs[index]);
        RETURN_IF_ERROR(summary);
        status.update(*summary);
        return {};
      });
      if (written) {
        write_errors.erase(index);
        written_ids.insert(run_ids[run_index]);
        return {};
      }
      const Error error = jobs[index].attribute_error(written.error());
      const bool is_first_error = write_errors.insert_or_assign(index, error).second;
      if (is_first_error && jobs.size() > 1) print_note("warning: " + error.message);
      return error;
    };
    cluster.set_has_unwritten_results(true);  // Also if an exception follows.
    const Result<std::vector<json>> statuses = wait_for_runs(connection, run_ids, write_result);
    cluster.set_has_unwritten_results(
        has_partial_result || !write_errors.empty() ||
        (!statuses && (check_interrupt() || (cluster.is_started() &&
                                             may_have_unwritten_slices(**client, written_ids)))));
    RETURN_IF_ERROR(statuses);

    ExitCode exit_code = ExitCode::kSuccess;
    for (const json& status : *statuses) report_outcome(status, exit_code);
    if (!write_errors.empty()) return write_errors.rbegin()->second;
    RETURN_IF_ERROR(submitted);
    return exit_code;
  }
};

}  // namespace

void add_run_command(Command& parent) {
  parent.add_command<RunCommand>(
      "run", "Run jobs to the end, on a temporary local cluster unless one is configured");
}

}  // namespace parareal::cli
