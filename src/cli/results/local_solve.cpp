#include "cli/results/local_solve.h"

#include <algorithm>
#include <future>

#include "cli/jobs/job_description.h"
#include "cli/jobs/job_model.h"
#include "cli/results/command_solve.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "job/bundle_json.h"
#include "job/certificate_json.h"
#include "job/initial_error.h"
#include "job/job_warnings.h"
#include "scheme/machines/bound_probes.h"
#include "scheme/model/task_execution.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/output/sampling.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_description.h"

namespace parareal::cli {
namespace {

constexpr std::string_view kContradictionCode = "error_bound_contradicted";

Result<void> check_finite_state(std::span<const double> state, int64_t step_index) {
  if (is_within_range(state)) return {};
  return make_error(ErrorCode::kModelFailure, "the state at step_index={} is not finite",
                    step_index);
}

// Hashes and writes one state on another thread while the caller computes the next.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(ResultOutput& output) : output_(output) {}

  Result<void> write(int slice_index, int64_t step_index, std::span<const double> state) {
    if (!output_.needs_states()) return {};
    RETURN_IF_ERROR(flush());
    record_.slice_index = slice_index;
    record_.step_index = step_index;
    record_.values.assign(state.begin(), state.end());
    pending_write_ = std::async(std::launch::async, [this] { return write_record(); });
    return {};
  }

  Result<void> write_diagnostics(std::vector<double> diagnostics) {
    RETURN_IF_ERROR(flush());
    pending_write_ = std::async(std::launch::async, [this, values = std::move(diagnostics)] {
      return record_outcome(output_.append_diagnostics(values));
    });
    return {};
  }

  Result<void> flush() { return pending_write_.valid() ? pending_write_.get() : Result<void>{}; }

  // Ends a solve that has failed with `cause`. The output is unusable after a failed write.
  void keep_partial_result(std::span<const CertifiedSlice> slices, const std::string& cause) {
    std::ignore = flush();
    if (has_write_failed_ || !check_interrupt()) return;
    if (const Result<void> kept = output_.keep_partial_result(slices, cause); !kept)
      print_warnings("the results before the failure", {kept.error().message});
  }

 private:
  Result<void> record_outcome(Result<void> outcome) {
    has_write_failed_ |= !outcome;
    return outcome;
  }

  Result<void> write_record() {
    RETURN_IF_ERROR(check_finite_state(record_.values, record_.step_index));
    record_.digest = compute_digest(record_.values);
    const Result<PreparedState> state = output_.prepare(std::exchange(record_, {}));
    return record_outcome(state ? output_.append(*state) : state.error());
  }

  ResultOutput& output_;
  StateRecord record_{};
  bool has_write_failed_ = false;
  std::future<Result<void>> pending_write_;  // Its destructor waits, so it is declared last.
};

// Runs the probes that a slice machine would, since an inherited error grows with the bound.
Result<void> probe_slice(ModelInstance& model, const pb::Problem& problem, int slice_index,
                         std::span<const double> state) {
  for (const pb::Task& task : make_probe_tasks(problem, slice_index, pb::Blob())) {
    const TaskOutput probe = execute_task(model, problem, task, {&state, 1});
    RETURN_IF_ERROR(probe.validity);
    if (probe.result.contradiction().empty()) continue;
    return make_error(ErrorCode::kModelFailure,
                      "{}: a probe contradicts the growth bound of model {}, "
                      "on which the bound of the inherited error rests: {}",
                      kContradictionCode, problem.model().name(), probe.result.contradiction());
  }
  return {};
}

Result<void> write_serial_states(ModelInstance& model, const pb::Job& job, ResultOutput& output,
                                 BackgroundWriter& writer) {
  const pb::Problem& problem = job.problem();
  std::vector<double> state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(state));
  int64_t state_step = problem.first_step_index();
  int probed_slice_index = -1;
  const auto probe_at_boundary = [&]() -> Result<void> {
    const int index = find_slice_index(problem, state_step);
    if (job.inherited_error_bound() == 0 || std::exchange(probed_slice_index, index) == index)
      return {};
    return probe_slice(model, problem, index, state);
  };
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    RETURN_IF_ERROR(probe_at_boundary());
    if (output.needs_diagnostics()) {  // Only ends of slices are then selected.
      Result<std::vector<double>> diagnostics = advance_and_sample(
          problem, slice_index, state,
          std::bind_front(&ModelInstance::advance_observed, &model, /*gang=*/nullptr));
      RETURN_IF_ERROR(diagnostics);
      state_step = get_end_step_index(problem, slice_index);
      RETURN_IF_ERROR(check_finite_state(state, state_step));
      RETURN_IF_ERROR(writer.write_diagnostics(*std::move(diagnostics)));
    }
    for (const int64_t step : output.get_steps().list_steps(problem, slice_index)) {
      while (state_step < step) {
        RETURN_IF_ERROR(check_interrupt());
        RETURN_IF_ERROR(probe_at_boundary());
        const int64_t end_step =
            std::min(step, get_end_step_index(problem, find_slice_index(problem, state_step)));
        RETURN_IF_ERROR(model.advance_fine(state, state_step, end_step - state_step));
        state_step = end_step;
      }
      state_step = step;
      RETURN_IF_ERROR(writer.write(slice_index, step, state));
    }
  }
  return writer.flush();
}

nlohmann::json format_in_process_run(const LoadedJob& job, const InProcessRun& run) {
  const pb::Problem& problem = job.get_problem();
  nlohmann::json status{{"name", job.job.name()},
                        {"state", run.failure ? "failed" : "complete"},
                        {"problem_sha256", format_hex(compute_problem_digest(problem))},
                        {"tolerance", problem.tolerance()},
                        {"slice_count", problem.slice_count()},
                        {"accepted_count", run.certificates.size()},
                        {"work_ratio", compute_work_ratio(problem, run.certificates)},
                        {"slices", nlohmann::json::array()}};
  const double inherited_bound = job.job.inherited_error_bound();
  double own_bound = 0;
  double total_bound = inherited_bound;
  for (const CertifiedSlice& slice : certify_slices(job.job, run.certificates, problem)) {
    nlohmann::json& entry = status["slices"].emplace_back(format_certificate(slice.certificate));
    entry["error_bound"] = slice.error_bound;
    if (inherited_bound > 0) entry["own_error_bound"] = slice.certificate.error_bound();
    own_bound = std::max(own_bound, slice.certificate.error_bound());
    total_bound = std::max(total_bound, slice.error_bound);
  }
  status["error_bound"] = total_bound;
  if (inherited_bound > 0) status["own_error_bound"] = own_bound;
  if (run.failure) {
    status["error"] = {{"code", run.failure->code()}, {"message", run.failure->message()}};
  }
  return status;
}

Result<nlohmann::json> write_serial_result(LoadedJob& job, ResultOutput& output) {
  const Result<std::unique_ptr<ModelInstance>> model = create_model(job);
  RETURN_IF_ERROR(model);
  const pb::Problem& problem = job.get_problem();
  if (output.needs_diagnostics()) print_warnings(job.source, get_output_warnings(job.job));
  BackgroundWriter writer(output);
  const Result<void> solved = write_serial_states(**model, job.job, output, writer);
  // This discards the fault of a failed call, but a change of the model's files spoils all states.
  if (!solved) std::ignore = (*model)->check_results();
  if (Result<void> checked = (*model)->check_results(); !checked)
    return solved ? checked.error() : solved.error();
  // A serial solve has no jump, so its only error is the inherited one.
  std::vector<pb::Certificate> certificates(
      job.job.inherited_error_bound() > 0 ? problem.slice_count() : 0);
  for (int index = 0; index < std::ssize(certificates); ++index)
    certificates[index].set_slice_index(index);
  if (solved) return output.finish(certify_slices(job.job, certificates, problem));
  const std::string& cause = solved.error().message;
  const std::string_view code = cause.starts_with(kContradictionCode) ? kContradictionCode : "";
  writer.keep_partial_result(certify_slices(job.job, certificates, problem, code), cause);
  return solved.error();
}

Result<nlohmann::json> write_in_process_result(const LoadedJob& job, ResultOutput& output) {
  const pb::Problem& problem = job.get_problem();
  print_warnings(job.source, get_job_warnings(job.job));
  const Result<const PararealModel*> model = load_job_model(job);
  RETURN_IF_ERROR(model);
  BackgroundWriter writer(output);
  std::vector<pb::Certificate> certificates;
  const InProcessOptions executor_options{
      .thread_count = has_proved_model(problem) ? get_core_count() : 1,
      .on_accepted =
          [&](const pb::Certificate& certificate, std::span<const double> /*start*/,
              std::span<const double> state) {
            const int slice_index = certificate.slice_index();
            certificates.push_back(certificate);
            return writer.write(slice_index, get_end_step_index(problem, slice_index), state);
          },
      .on_diagnostics = [&](std::span<const double> diagnostics) -> Result<void> {
        if (!output.needs_diagnostics()) return {};
        return writer.write_diagnostics({diagnostics.begin(), diagnostics.end()});
      }};
  const Result<InProcessRun> run =
      run_in_process(**model, problem, job.get_inputs(), executor_options);
  if (!run || run->failure) {
    const std::string code = run ? run->failure->code() : "";
    writer.keep_partial_result(certify_slices(job.job, certificates, problem, code),
                               run ? run->failure->message() : run.error().message);
  }
  RETURN_IF_ERROR(run);
  RETURN_IF_ERROR(writer.flush());
  nlohmann::json status = format_in_process_run(job, *run);
  if (run->failure) return status;
  const Result<nlohmann::json> summary =
      output.finish(certify_slices(job.job, run->certificates, problem));
  RETURN_IF_ERROR(summary);
  status.update(*summary);
  return status;
}

Result<nlohmann::json> solve_job_locally(
    LoadedJob& job, const OutputOptions& options, bool is_in_process,
    const std::function<Result<nlohmann::json>(LoadedJob&, ResultOutput&)>& write_result) {
  if (const Result<void> checked = require_inherited_error_bound(job.job); !checked)
    return job.attribute_error(checked.error());
  if (const Result<void> assigned = assign_local_cpu_class(job); !assigned)
    return job.attribute_error(assigned.error());
  RETURN_IF_ERROR(job.load_all_inputs());
  const Result<ModelDescription> model = describe_model(job);
  RETURN_IF_ERROR(model);
  ResultSource source{job, &*model, "", job.get_problem().slice_count()};
  source.is_in_process = is_in_process;
  const Result<std::unique_ptr<ResultOutput>> output = ResultOutput::create(options, source);
  RETURN_IF_ERROR(output);
  Result<nlohmann::json> summary = write_result(job, **output);
  if (const pb::ModelSpecification& specification = job.get_problem().model();
      summary && specification.has_bundle())
    summary->update(format_bundle_status(specification.bundle()));
  return summary;
}

}  // namespace

Result<nlohmann::json> solve_job_serially(LoadedJob job, const OutputOptions& options) {
  if (has_command_model(job.get_problem())) {
    std::vector<pb::Certificate> certificates;
    return solve_command_job(job, options, certificates);
  }
  return solve_job_locally(job, options, /*is_in_process=*/false, write_serial_result);
}

Result<nlohmann::json> solve_job_in_process(LoadedJob job, const OutputOptions& options) {
  if (has_command_model(job.get_problem())) {
    InProcessRun run;
    Result<nlohmann::json> summary = solve_command_job(job, options, run.certificates);
    if (summary) summary->update(format_in_process_run(job, run));
    return summary;
  }
  return solve_job_locally(job, options, /*is_in_process=*/true, write_in_process_result);
}

}  // namespace parareal::cli
