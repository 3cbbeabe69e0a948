#include "cli/results/saved_result.h"

#include <algorithm>

#include "cli/client/run_checks.h"
#include "cli/jobs/job_description.h"
#include "cli/jobs/job_model.h"
#include "cli/results/step_selection.h"
#include "cli/support/parallel.h"
#include "job/initial_error.h"
#include "job/job_conditions.h"
#include "job/slice_selector.h"
#include "protocol/slices/thinning.h"
#include "scheme/certificate/disproof.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

constexpr int kMaxParallelism = 256;
constexpr int kDownloadThreadCount = 8;
// A thread holds up to 3 states, and a solver process about 10.
constexpr int64_t kMaxConcurrentStateBytes = int64_t{256} << 20;

Error describe_incomplete_run(const nlohmann::json& status) {
  const std::string state = status.at("state");
  return make_error(is_final_state(state) ? ErrorCode::kModelFailure : ErrorCode::kConflict,
                    "run {} is not complete: state={}, with {} of {} slices saved; --partial "
                    "accepts a partial result",
                    status.at("run_id").get<std::string>(), state,
                    status.at("accepted_count").get<int>(), status.at("slice_count").get<int>());
}

}  // namespace

void ReadOptions::add_options(Command& command) {
  command.add_flag("--partial", allows_partial, "Accept a run that is not complete")
      .add_number("--parallel", parallelism, 1, kMaxParallelism, "Slices to process at once");
  add_model_option(command);
}

Result<SavedResult> SavedResult::open(const RemoteRun& run, const ReadOptions& options) {
  SavedResult result(run, options);
  Result<nlohmann::json> status = run.get_status("?job=1");
  RETURN_IF_ERROR(status);
  result.status_ = *std::move(status);
  if (result.is_partial() && !options.allows_partial && !options.slice_selector) {
    return describe_incomplete_run(result.status_);
  }
  const std::string problem_sha256 = result.status_.at("problem_sha256");
  if (!options.problem_sha256.empty() && problem_sha256 != options.problem_sha256) {
    return make_error(ErrorCode::kDataLoss,
                      "run {} has problem_sha256={}; it was submitted with {}", run.get_id(),
                      problem_sha256, options.problem_sha256);
  }
  Result<pb::Job> job = parse_stored_job(result.status_);
  RETURN_IF_ERROR(job);
  result.job_.job = *std::move(job);
  result.job_.source = "run " + run.get_id();
  result.job_.part_source = run;
  // Any slices would belong to the job with which the run has started since, and to its bound.
  if (result.job_.job.awaits_predecessor()) return result;
  Result<std::vector<SavedSlice>> slices =
      list_checked_slices(run, result.job_.get_problem(), !result.is_partial());
  RETURN_IF_ERROR(slices);
  result.slices_ = *std::move(slices);
  if (!options.slice_selector) return result;
  const Result<int> slice_index = select_saved_slice(
      *options.slice_selector, run.get_id(), static_cast<int>(result.slices_.size()),
      /*is_active=*/!is_final_state(result.status_.at("state").get<std::string>()));
  RETURN_IF_ERROR(slice_index);
  result.truncate_slices(*slice_index + 1);
  return result;
}

int SavedResult::get_thinned_slice_count() const {
  const bool is_thinning_due = !is_partial() && (job_.job.deliver_to().empty() ||
                                                 status_.at("delivery").at("state") == "delivered");
  return is_thinning_due || options_.reads_only_kept_states
             ? job_.get_problem().slice_count()
             : status_.value("thinned_slice_count", 0);
}

bool SavedResult::has_output(int slice_index) const {
  return !is_output_released(job_.job, get_thinned_slice_count(), slice_index);
}

bool SavedResult::has_start_state(int slice_index) const {
  return !is_start_state_released(job_.job, get_thinned_slice_count(),
                                  slices_[slice_index].certificate);
}

int SavedResult::find_regeneration_start(int slice_index) const {
  while (!has_start_state(slice_index)) --slice_index;
  return slice_index;
}

double SavedResult::get_max_error_bound() const {
  double bound = job_.job.inherited_error_bound();
  for (const SavedSlice& slice : slices_) bound = std::max(bound, slice.certificate.error_bound());
  return bound;
}

Result<void> SavedResult::check_inheritable_bounds() const {
  return check_inheritable_bound(job_.job, get_disproving_failure(), get_max_error_bound());
}

Result<void> SavedResult::check_bounds_hold() const {
  if (slices_.empty() || !disproves_bound(get_disproving_failure(), get_max_error_bound()))
    return {};
  return make_error(ErrorCode::kModelFailure,
                    "the states of run {} have no error bound: the failure {}, of that run or of "
                    "one that it retries or continues, disproves their certificates",
                    run_.get_id(), get_disproving_failure());
}

Result<void> SavedResult::download_inputs() {
  if (!job_.arrays.empty()) return {};
  Result<LoadedJob> job = download_job(run_, status_);
  RETURN_IF_ERROR(job);
  job_.arrays = std::move(job->arrays);
  job_.series = std::move(job->series);
  return {};
}

Result<void> SavedResult::download_all_inputs() {
  RETURN_IF_ERROR(download_inputs());
  return job_.load_all_inputs();
}

Result<void> SavedResult::start_solvers(int solver_count) {
  RETURN_IF_ERROR(download_all_inputs());
  solvers_ = std::make_unique<SolverPool>(job_, solver_count);
  return {};
}

Result<void> SavedResult::regenerate_output(int slice_index, int64_t step_index,
                                            std::vector<double>& state) const {
  const int64_t end_step_index = get_end_step_index(job_.get_problem(), slice_index);
  RETURN_IF_ERROR(solvers_->advance_fine(state, step_index, end_step_index - step_index));
  if (compute_digest(state) == slices_[slice_index].certificate.output().digest()) return {};
  RETURN_IF_ERROR(solvers_->check_files());
  return make_error(ErrorCode::kModelFailure,
                    "the model on this host does not reproduce the output of slice_index={} of run "
                    "{}, so the states within that slice cannot be regenerated here",
                    slice_index, run_.get_id());
}

Result<ModelDescription> SavedResult::load_model_description() {
  if (job_.job.has_model_description()) return describe_model(job_);
  RETURN_IF_ERROR(download_inputs());
  Result<ModelDescription> model = describe_model(job_);
  if (model || !lacks_placeholder(job_.job)) return model;
  // The cluster has validated and described the queued job in the same way.
  LoadedJob whole_job = job_;
  *whole_job.job.mutable_problem() = extend_to_step_zero(job_.get_problem());
  return describe_model(whole_job);
}

Result<void> SavedResult::load_model() {
  if (!job_.get_problem().cpu_class().empty()) RETURN_IF_ERROR(assign_local_cpu_class(job_));
  RETURN_IF_ERROR(download_inputs());
  Result<std::unique_ptr<ModelInstance>> model = create_model(job_);
  RETURN_IF_ERROR(model);
  model_ = *std::move(model);
  return {};
}

void SavedResult::unload_model() {
  model_.reset();
  job_.arrays.clear();
}

int SavedResult::get_thread_count(bool is_solving) const {
  int64_t size_bytes = status_.at("state_size_bytes");
  for (const SavedSlice& slice : slices_) {
    size_bytes = std::max(size_bytes, slice.certificate.diagnostics().size_bytes());
  }
  const int64_t memory_limit = kMaxConcurrentStateBytes / size_bytes;
  const int solver_count = get_core_count() / std::max(job_.get_problem().slots_per_solve(), 1);
  const int64_t useful_count = is_solving ? solver_count : kDownloadThreadCount;
  return options_.parallelism.value_or(
      std::max<int64_t>(1, std::min({useful_count, memory_limit, std::ssize(slices_)})));
}

Result<std::vector<double>> SavedResult::download_output(int slice_index) const {
  const SavedSlice& slice = slices_[slice_index];
  return run_.download_blob(slice.certificate.output(), slice.holder_urls);
}

Result<std::vector<double>> SavedResult::download_start_state(int slice_index) const {
  const SavedSlice& slice = slices_[slice_index];
  return run_.download_blob(slice.certificate.start_state(), slice.start_holder_urls);
}

Result<std::vector<double>> SavedResult::download_diagnostics(int slice_index) const {
  const SavedSlice& slice = slices_[slice_index];
  if (!slice.certificate.has_diagnostics()) return std::vector<double>();
  return run_.download_blob(slice.certificate.diagnostics(), slice.diagnostics_holder_urls);
}

}  // namespace parareal::cli
