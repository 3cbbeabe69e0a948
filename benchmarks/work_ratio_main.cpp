// Runs ocean-heat cases or job files in this process, and prints one JSON line for each: the
// scheme, the work ratio W, the certified bound, the true error, and the simulated latency on an
// idle cluster without gangs.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <string>
#include <thread>
#include <vector>

#include "cli/jobs/job_file.h"
#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/serial.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/segments.h"
#include "scheme/problem/state_variables.h"
#include "scheme/selection/method.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_description.h"
#include "standard_cases/standard_cases.h"

namespace parareal {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  std::vector<std::string> job_paths;
  std::vector<std::string> case_names = {"DN", "AN", "ANW"};
  std::vector<int64_t> grid = {64, 64, 16};
  std::vector<int64_t> seeds = {0};
  int64_t step_count = 200000;
  int slice_count = 512;
  double tolerance = 1e-3;
  std::string schedule = "throughput";
  std::vector<std::string> scheme_options;
  int thread_count = static_cast<int>(std::thread::hardware_concurrency());
  bool is_splitting_disabled = false;
  bool skips_serial = false;
  std::string task_file;
  ClusterTiming timing = make_cluster_timing(/*state_size_bytes=*/16'000'000, /*step_s=*/0.54);
};

cli::LoadedJob make_standard_job(const Options& options, const std::string& case_name,
                                 int64_t seed) {
  cli::LoadedJob job;
  job.source = fmt::format("{} seed={}", case_name, seed);
  pb::Problem& problem = *job.job.mutable_problem();
  problem.set_step_count(options.step_count);
  problem.set_slice_count(options.slice_count);
  problem.set_tolerance(options.tolerance);
  *problem.mutable_model() = make_standard_model(case_name, options.grid, seed);
  return job;
}

Result<std::vector<cli::LoadedJob>> load_jobs(const Options& options) {
  std::vector<cli::LoadedJob> jobs;
  cli::Connection connection;
  for (const std::string& path : options.job_paths) {
    Result<cli::LoadedJob> job = cli::read_job_file(path, connection, {});
    RETURN_IF_ERROR(job);
    jobs.push_back(*std::move(job));
  }
  if (!jobs.empty()) return jobs;
  for (const std::string& case_name : options.case_names) {
    for (const int64_t seed : options.seeds)
      jobs.push_back(make_standard_job(options, case_name, seed));
  }
  return jobs;
}

void apply_scheme_options(const Options& options, pb::Problem& problem) {
  if (options.schedule == "latency") problem.set_schedule(pb::SCHEDULE_LATENCY);
  if (options.is_splitting_disabled) problem.set_is_splitting_disabled(true);
  for (const std::string& option : options.scheme_options) {
    *problem.add_scheme_options() = parse_parameter(option);
  }
}

// Runs `job`. Unless the serial solve is skipped, stores the largest error at a slice's start or
// end in `true_error`, and fails if an error exceeds its bound.
Result<InProcessRun> run_and_compare(const Options& options, ModelInstance& model,
                                     const cli::LoadedJob& job, double& true_error) {
  const pb::Problem& problem = job.get_problem();
  Result<std::vector<double>> serial_state =
      solve_to_step(model, problem, problem.first_step_index());
  RETURN_IF_ERROR(serial_state);
  const auto compare = [&](const pb::Certificate& certificate, std::span<const double> start_state,
                           std::span<const double> output) -> Result<void> {
    if (options.skips_serial) return {};
    const double start_error = compute_weighted_distance(problem, start_state, *serial_state);
    const StepRange steps = get_step_range(problem, certificate.slice_index());
    RETURN_IF_ERROR(model.advance_fine(*serial_state, steps.first_step_index, steps.step_count));
    const double error =
        std::max(start_error, compute_weighted_distance(problem, output, *serial_state));
    true_error = std::max(true_error, error);
    if (error <= certificate.error_bound()) return {};
    return make_error(ErrorCode::kModelFailure, "slice_index={} has error={} above error_bound={}",
                      certificate.slice_index(), error, certificate.error_bound());
  };
  return run_in_process(model.get_model(), problem, job.get_inputs(),
                        {options.thread_count, compare});
}

void write_tasks(const std::string& path, const InProcessRun& run, const Replay& replay) {
  std::ofstream file(path);
  file << "slice_index,kind,solver_index,is_chain,request_time_s,finish_time_s,work,scalar\n";
  for (const auto& [task, request_time_s, finish_time_s] : replay.tasks) {
    const pb::TaskResult& result = run.task_results.at(task.SerializeAsString());
    file << fmt::format("{},{},{},{:d},{:.3f},{:.3f},{:.4g},{:.3g}\n", task.slice_index(),
                        pb::TaskKind_Name(task.kind()), task.solver_index(), task.is_chain(),
                        request_time_s, finish_time_s, result.work(),
                        result.scalars().empty() ? 0 : result.scalars(0));
  }
}

Result<Json> measure_job(const Options& options, cli::LoadedJob& job) {
  if (has_command_model(job.get_problem())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the job has model.command; expected a model with time parallelism");
  }
  apply_scheme_options(options, *job.job.mutable_problem());
  const auto model = cli::create_model(job);
  RETURN_IF_ERROR(model);
  const pb::Problem& problem = job.get_problem();
  double true_error = 0;
  const Result<InProcessRun> run = run_and_compare(options, **model, job, true_error);
  RETURN_IF_ERROR(run);
  if (run->failure) return Error{ErrorCode::kModelFailure, run->failure->message()};

  const Replay replay = replay_on_idle_cluster(problem, *run, options.timing);
  if (!options.task_file.empty()) write_tasks(options.task_file, *run, replay);
  double fine_solve_count = 0;
  for (const auto& certificate : run->certificates) {
    fine_solve_count += certificate.fine_solve_count();
  }
  const auto parallel_slice_count =
      std::ranges::count_if(run->certificates, [&](const pb::Certificate& certificate) {
        return run->certificates[get_segment(problem, certificate.slice_index()).begin_index]
                   .jump() > 0;
      });
  const double serial_time_s = static_cast<double>(problem.step_count()) * options.timing.step_s;
  Json solvers;
  for (const SolverDescription& solver : describe_solvers(problem))
    solvers[solver.role] = solver.name;
  return Json{
      {"job", job.source},
      {"method", get_method_name(get_method(problem))},
      {"solvers", solvers},
      {"segment_count", get_segment_count(problem)},
      {"predicted_work_ratio", problem.scheme().predicted_work_ratio()},
      {"predicted_parallel_work_ratio", problem.scheme().predicted_parallel_work_ratio()},
      {"predicted_chain_ratio", problem.scheme().predicted_chain_ratio()},
      {"parallel_slice_share", static_cast<double>(parallel_slice_count) / problem.slice_count()},
      {"critical_path_ratio", replay.acceptance_times_s.back() / serial_time_s},
      {"work_ratio", compute_work_ratio(problem, run->certificates)},
      {"fine_solves_per_slice", fine_solve_count / problem.slice_count()},
      {"error_bound", run->certificates.back().error_bound()},
      {"true_error", options.skips_serial ? Json() : Json(true_error)},
      {"simulated_latency_minutes", replay.acceptance_times_s.back() / 60},
      {"max_link_message_count", replay.max_link_message_count},
      {"mean_link_state_count", replay.mean_link_state_count},
  };
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--jobs", options.job_paths, "Job files, which replace the cases");
  app.add_option("--cases", options.case_names)
      ->check(CLI::IsMember({"AL", "AN", "ALW", "ANW", "DL", "DN", "DLW", "DNW"}));
  app.add_option("--grid", options.grid, "nx ny nz")->expected(3);
  app.add_option("--seeds", options.seeds);
  app.add_option("--steps", options.step_count);
  app.add_option("--slices", options.slice_count);
  app.add_option("--tolerance", options.tolerance);
  app.add_option("--schedule", options.schedule)->check(CLI::IsMember({"throughput", "latency"}));
  app.add_option("--scheme", options.scheme_options, "KEY=VALUE entries of the [scheme] table");
  app.add_option("--threads", options.thread_count);
  app.add_flag("--no-splitting", options.is_splitting_disabled, "As the job key splitting = false");
  app.add_flag("--skip-serial", options.skips_serial, "Do not measure the true error");
  app.add_option("--tasks", options.task_file, "Write the last case's simulated tasks as CSV");
  app.add_option("--step-s", options.timing.step_s, "Simulated time of a fine step");
  app.add_option("--transfer-s", options.timing.transfer_s_per_state,
                 "Simulated transfer time of a state");
}

}  // namespace
}  // namespace parareal

int main(int argc, char** argv) {
  parareal::Options options;
  CLI::App app("Measures the work ratio of ocean-heat cases or job files");
  parareal::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  auto jobs = parareal::load_jobs(options);
  if (!jobs) {
    fmt::print(stderr, "{}\n", jobs.error().message);
    return 1;
  }
  for (parareal::cli::LoadedJob& job : *jobs) {
    const auto row = parareal::measure_job(options, job);
    if (!row) {
      fmt::print(stderr, "{}: {}\n", job.source, row.error().message);
      return 1;
    }
    fmt::print("{}\n", row->dump());
    std::fflush(stdout);
  }
  return 0;
}
