#include "daemon/continuation_starter.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/predecessor.h"
#include "command/launch_plan.h"
#include "common/input_parts.h"
#include "daemon/provisional_defaults.h"
#include "job/given_keys.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "protocol/blobs/job_blobs.h"
#include "protocol/core/failure.h"
#include "scheme/model/state_description.h"
#include "scheme/model/state_perturbation.h"

namespace parareal {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{250};
// A transfer may outlast any number of attempts, but a node with a faulty disk never advances it.
constexpr int kMaxStalledAttemptCount = 3;

// Below the limits of the validation queues, which submissions use too.
constexpr size_t kMaxValidatingRunCount = 64;

struct StartBlob {
  std::string run_id;  // Of the record that lists it.
  Digest digest;
};

std::vector<StartBlob> list_start_blobs(const std::string& run_id, const pb::Job& job,
                                        bool includes_bundle) {
  std::vector<StartBlob> blobs;
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    blobs.push_back({input.name() == kInitialStateInputName ? job.predecessor_run_id() : run_id,
                     input.blob().digest()});
  }
  const pb::ManifestBlobs& bundle = job.problem().model().bundle().blobs();
  if (!includes_bundle || !bundle.has_root()) return blobs;
  blobs.push_back({run_id, bundle.root().digest()});
  for (const pb::Blob& blob : bundle.descendants()) blobs.push_back({run_id, blob.digest()});
  return blobs;
}

// The job that a client would submit now that `predecessor` is complete.
Result<pb::Job> resolve_initial_state(pb::Job job, const pb::RunStatus& predecessor) {
  revert_to_given_keys(job);
  if (job.inherits_model_keys())
    inherit_model_keys(predecessor.job().problem(), *job.mutable_problem());
  api::set_initial_state(predecessor.slices().rbegin()->certificate().output(),
                         *job.mutable_problem());
  return parse_job(format_submittable_job(std::move(job)));
}

// A run that an earlier release queued gets the problem digest that the release would give it.
void copy_release_fields(const pb::Problem& queued_problem, pb::Problem& problem) {
  if (!queued_problem.model().bundle().is_attached()) return;
  problem.mutable_model()->set_coarse_version(queued_problem.model().coarse_version());
  problem.set_inherits_thread_variables(queued_problem.inherits_thread_variables());
}

}  // namespace

ContinuationStarter::ContinuationStarter(boost::asio::io_context& event_loop, api::Backend& backend,
                                         std::function<void(const Digest&)> release_upload)
    : timer_(event_loop), backend_(backend), release_upload_(std::move(release_upload)) {
  schedule_poll();
}

bool ContinuationStarter::is_starting_model() const {
  return !std::ranges::includes(declined_run_ids_, validating_run_ids_);
}

void ContinuationStarter::schedule_poll() {
  timer_.expires_after(kPollPeriod);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    schedule_poll();
    poll_start_requests();
  });
}

void ContinuationStarter::poll_start_requests() {
  pb::ClientRequest request;
  request.mutable_take_start_requests();
  backend_.send_request(request, [this](const pb::ClientResponse& response) {
    for (const pb::RunStatus& run : response.runs()) {
      if (attempted_run_ids_.insert(run.run_id()).second) read_run(run.run_id());
    }
  });
}

void ContinuationStarter::read_run(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(run_id);
  request.mutable_get_run()->set_include_job(true);
  backend_.send_request(request, [this, run_id](const pb::ClientResponse& response) {
    if (response.run().is_queued()) return read_predecessor(response.run());
    if (response.has_run() || response.is_run_deleted()) release_blobs(run_id);
    fetch_progress_.erase(run_id);
    bundle_fetching_run_ids_.erase(run_id);
    end_attempt(run_id);
  });
}

void ContinuationStarter::read_predecessor(const pb::RunStatus& run) {
  backend_.send_request(api::make_predecessor_request(run.predecessor_run_id()),
                        std::bind_front(&ContinuationStarter::handle_predecessor, this, run));
}

void ContinuationStarter::handle_predecessor(const pb::RunStatus& run,
                                             const pb::ClientResponse& response) {
  const auto fail_for_predecessor = [&](const std::string& code, const std::string& outcome) {
    fail_run(
        run.run_id(), code,
        fmt::format("run {}, which this run continues, {}", run.predecessor_run_id(), outcome));
  };
  if (has_error(response, ErrorCode::kNotFound)) {
    return fail_for_predecessor("predecessor_deleted",
                                response.is_run_deleted() ? "was deleted" : "is unknown");
  }
  const pb::RunStatus& predecessor = response.run();
  if (predecessor.state() == pb::RUN_STATE_CANCELLED) {
    return fail_for_predecessor("predecessor_cancelled", "was cancelled");
  }
  if (predecessor.state() == pb::RUN_STATE_FAILED) {
    return fail_for_predecessor("predecessor_failed",
                                "failed with " + predecessor.failure().code());
  }
  if (!predecessor.has_job()) return end_attempt(run.run_id());
  if (const Result<void> checked = api::check_continuity(run.job(), predecessor); !checked) {
    return fail_run(run.run_id(), "invalid_continuation", checked.error().message);
  }
  if (predecessor.state() != pb::RUN_STATE_COMPLETE) return end_attempt(run.run_id());
  // A later release has refused such a job at its submission, unless it was declared.
  if (const pb::Problem& earlier = predecessor.job().problem();
      !run.job().lists_ancestors() &&
      may_lack_restart_files(earlier, earlier.model().version(),
                             run.job().problem().first_step_index())) {
    return fail_for_predecessor(
        "invalid_continuation",
        "may lack restart files that a wildcard of model.state matches; if the model reads only "
        "those of its last launch, submit this job again with unverified = true in continue_from");
  }
  // The model may have changed since the submission, which compared the two runs' descriptions.
  pb::RunStatus described_run = predecessor;
  if (!predecessor.job().has_state_description() && run.job().has_state_description()) {
    *described_run.mutable_job()->mutable_state_description() =
        describe_stored_state(predecessor.job().problem(), run.job().state_description());
  }
  predecessors_.complete_predecessor(std::move(described_run),
                                     std::bind_front(&ContinuationStarter::resolve_job, this, run));
}

// The state and its bound come from one read, since the predecessor may be deleted at any time.
void ContinuationStarter::resolve_job(const pb::RunStatus& run,
                                      const Result<pb::RunStatus>& predecessor) {
  if (!predecessor) return end_attempt(run.run_id());
  Result<pb::Job> job = resolve_initial_state(run.job(), *predecessor);
  if (!job) return fail_run(run.run_id(), "invalid_continuation", job.error().message);
  const std::optional<double> bound = api::find_predecessor_bound(*job, *predecessor);
  if (!bound) {
    return fail_run(run.run_id(), "invalid_continuation",
                    fmt::format("the error that run {} inherits is unknown; expected a job that "
                                "starts a new chain from its final state",
                                predecessor->run_id()));
  }
  job->set_predecessor_error_bound(*bound);
  api::apply_predecessor(*predecessor, *job);
  if (const pb::ModelSpecification& model = run.job().problem().model(); model.has_bundle())
    *job->mutable_problem()->mutable_model()->mutable_bundle() = model.bundle();
  copy_release_fields(run.job().problem(), *job->mutable_problem());
  // A problem without a scheme is validated with the checks of
  // SchemeParameters.checks_model_arrays.
  if (job->problem().model().has_bundle() && !run.job().problem().scheme().checks_model_arrays())
    job->mutable_problem()->mutable_scheme();
  if (run.job().has_state_description())
    *job->mutable_state_description() = run.job().state_description();
  fetch_inputs(std::make_shared<Start>(run, predecessor->job(), *std::move(job)),
               /*input_index=*/0);
}

void ContinuationStarter::fetch_inputs(const std::shared_ptr<const Start>& start, int input_index) {
  const std::string& run_id = start->run.run_id();
  const std::vector<StartBlob> blobs =
      list_start_blobs(run_id, start->job, bundle_fetching_run_ids_.contains(run_id));
  if (input_index == std::ssize(blobs)) {
    if (validating_run_ids_.size() >= kMaxValidatingRunCount) return end_attempt(run_id);
    validating_run_ids_.insert(run_id);
    return check_defaults(*start);
  }
  const StartBlob& blob = blobs[input_index];
  pb::ClientRequest request;
  pb::ClientRequest::FetchBlob& fetch = *request.mutable_fetch_blob();
  fetch.set_run_id(blob.run_id);
  fetch.set_digest(blob.digest);
  fetch.set_is_retained(true);
  retained_digests_[run_id].insert(blob.digest);
  backend_.send_request(request, [this, run_id, start, input_index,
                                  digest = blob.digest](const pb::ClientResponse& response) {
    if (response.error_code() == 0) return fetch_inputs(start, input_index + 1);
    handle_fetch_error(run_id, input_index, digest, response.error_message());
  });
}

void ContinuationStarter::handle_fetch_error(const std::string& run_id, int input_index,
                                             const Digest& digest, const std::string& message) {
  FetchProgress& progress = fetch_progress_[run_id];
  const int64_t received_size_bytes = backend_.get_received_size_bytes(digest);
  if (std::pair(input_index, received_size_bytes) >
      std::pair(progress.input_index, progress.received_size_bytes)) {
    progress = {.input_index = input_index, .received_size_bytes = received_size_bytes};
  } else if (++progress.stalled_attempt_count >= kMaxStalledAttemptCount) {
    return decline_run(run_id, {ErrorCode::kUnavailable, message});
  }
  end_attempt(run_id);
}

void ContinuationStarter::check_defaults(const Start& start) {
  const auto handle_conflict = [this, run_id = start.run.run_id(),
                                job = start.job](const Result<std::string>& conflict) {
    if (!conflict) return decline_run(run_id, conflict.error());
    if (!conflict->empty()) return fail_run(run_id, "invalid_continuation", *conflict);
    job.has_predecessor_perturbation() ? perturb_state(run_id, job) : validate_job(run_id, job);
  };
  if (start.run.job().has_given_keys() || !start.job.problem().model().has_bundle())
    return handle_conflict(std::string());
  find_provisional_default(backend_, validator_, start.run, start.predecessor_job, start.job,
                           handle_conflict);
}

// Gives the job that a client would submit with [ensemble.perturbation] now.
void ContinuationStarter::perturb_state(const std::string& run_id, const pb::Job& job) {
  pb::Problem problem = job.problem();
  *problem.mutable_initial_perturbation() = job.predecessor_perturbation();
  const auto handle_problem = [this, run_id, job](const Result<CompletedProblem>& completed) {
    if (!completed) return decline_run(run_id, completed.error());
    const pb::ModelDescription description =
        completed->model_description.value_or(pb::ModelDescription());
    if (!description.has_perturbed_extent())
      return decline_run(run_id, {ErrorCode::kUnavailable, "the worker gave no perturbed state"});
    pb::Job perturbed_job = job;
    api::set_initial_state(description.initial_state(), *perturbed_job.mutable_problem());
    const double bound =
        widen_inherited_bound(job.inherited_error_bound(), description.perturbed_extent());
    perturbed_job.set_inherited_error_bound(bound);
    perturbed_job.set_predecessor_error_bound(bound);
    validate_job(run_id, perturbed_job, description.perturbed_extent());
  };
  backend_.complete_described_problem(problem, handle_problem);
}

void ContinuationStarter::validate_job(const std::string& run_id, const pb::Job& job,
                                       const pb::StateExtent& extent) {
  const auto handle_jobs = [this, run_id, problem = job.problem(),
                            extent](Result<std::vector<pb::Job>> jobs) {
    if (!jobs) return decline_run(run_id, jobs.error());
    pb::Job& validated_job = jobs->front();
    copy_release_fields(problem, *validated_job.mutable_problem());
    if (validated_job.has_predecessor_perturbation()) {
      const pb::ModelDescription& model = validated_job.model_description();
      const Result<void> checked = check_perturbed_range(
          decode_perturbation(validated_job.predecessor_perturbation()), extent,
          validated_job.problem(), {model.minimum_value(), model.maximum_value()});
      if (!checked) return fail_run(run_id, "invalid_continuation", checked.error().message);
    }
    handle_validation(run_id, std::move(validated_job));
  };
  validator_.complete_jobs({job}, handle_jobs);
}

void ContinuationStarter::handle_validation(const std::string& run_id, pb::Job job) {
  // The model may have changed while the run was queued.
  if (const Result<void> checked = consume_job_conditions(job); !checked)
    return decline_run(run_id, checked.error());
  for (const JobBlob& entry : list_job_blobs(job))
    retained_digests_[run_id].insert(entry.blob.digest());
  pb::ClientRequest request;
  *request.mutable_dequeue_run()->mutable_problem() = job.problem();
  *request.mutable_dequeue_run()->mutable_state_description() = job.state_description();
  if (job.has_model_description())
    *request.mutable_dequeue_run()->mutable_model_description() = job.model_description();
  request.mutable_dequeue_run()->set_inherited_error_bound(job.inherited_error_bound());
  request.mutable_dequeue_run()->set_predecessor_error_bound(job.predecessor_error_bound());
  dequeue_run(run_id, std::move(request));
}

void ContinuationStarter::decline_run(const std::string& run_id, const Error& error) {
  // The record lists the blobs of a queued job, so a missing one is no fault of the job.
  const bool lacks_blob = error.message.ends_with(kMissingInputDescription);
  if (lacks_blob && bundle_fetching_run_ids_.insert(run_id).second) return end_attempt(run_id);
  if (validating_run_ids_.contains(run_id)) declined_run_ids_.insert(run_id);
  pb::ClientRequest request;
  // A job whose workers are killed on every node must not stay queued.
  if ((error.code == ErrorCode::kInvalidArgument && !lacks_blob) ||
      error.code == ErrorCode::kResourceExhausted || api::is_worker_killed(error)) {
    request.mutable_dequeue_run()->set_refusal(error.message);
    ++refusal_count_;
  } else {
    request.mutable_dequeue_run()->set_node_fault(error.message);
  }
  dequeue_run(run_id, std::move(request));
}

void ContinuationStarter::fail_run(const std::string& run_id, const std::string& code,
                                   const std::string& message) {
  pb::ClientRequest request;
  *request.mutable_dequeue_run()->mutable_failure() = make_failure(code, message);
  dequeue_run(run_id, std::move(request));
}

void ContinuationStarter::dequeue_run(const std::string& run_id, pb::ClientRequest request) {
  fetch_progress_.erase(run_id);
  bundle_fetching_run_ids_.erase(run_id);
  request.mutable_dequeue_run()->set_run_id(run_id);
  backend_.send_request(request, [this, run_id](const pb::ClientResponse& response) {
    if (response.has_run() && !response.run().is_queued()) release_blobs(run_id);
    end_attempt(run_id);
  });
}

void ContinuationStarter::release_blobs(const std::string& run_id) {
  const auto entry = retained_digests_.extract(run_id);
  if (!entry) return;
  for (const Digest& digest : entry.mapped()) {
    const auto needs_blob = [&](const auto& other) { return other.second.contains(digest); };
    if (std::ranges::none_of(retained_digests_, needs_blob)) release_upload_(digest);
  }
}

void ContinuationStarter::end_attempt(const std::string& run_id) {
  attempted_run_ids_.erase(run_id);
  validating_run_ids_.erase(run_id);
}

}  // namespace parareal
