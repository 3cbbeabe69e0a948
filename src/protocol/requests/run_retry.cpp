#include "protocol/requests/run_retry.h"

#include <memory>
#include <optional>

#include "common/run_id.h"
#include "protocol/blobs/job_blobs.h"
#include "protocol/core/failure.h"
#include "protocol/placement/model_versions.h"
#include "protocol/requests/data_set_replacement.h"
#include "protocol/runs/run_directory.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

bool is_retryable(const pb::RunStatus& run) {
  return run.state() == pb::RUN_STATE_FAILED || run.state() == pb::RUN_STATE_CANCELLED;
}

uint64_t compute_source_hash(const pb::RunStatus& source) {
  pb::RunDefinition definition;
  *definition.mutable_job() = source.job();
  return compute_definition_hash(definition);
}

// After a merge of two clusters, a retry's source may have been another job with the same ID.
// `source_hash` is 0 if the source is deleted or provisional.
bool is_retry_of(const pb::RetrySource& retry, const std::string& source_id, uint64_t source_hash) {
  return retry.run_id() == source_id &&
         !are_different_definitions(retry.definition_hash(), source_hash);
}

pb::Job make_retry_job(const pb::RunStatus& source) {
  pb::Job job = source.job();
  job.set_priority(source.control().priority());
  job.set_deadline_at_ms(source.deadline_at_ms());
  job.set_is_deadline_infeasible(source.is_deadline_infeasible());
  job.set_retention_days(source.control().retention_days());
  if (source.has_ensemble()) *job.mutable_ensemble() = source.ensemble();
  pb::RetrySource& retry = *job.mutable_retry_source();
  retry.set_run_id(source.run_id());
  retry.set_definition_hash(compute_source_hash(source));
  const std::string& disproving_code = source.disproving_failure_code();
  retry.set_reused_slice_count(disproving_code.empty() ? source.accepted_count() : 0);
  // The new request ID removes the cause of duplicate_run.
  const bool is_duplicate = disproving_code == make_duplicate_run_failure().code();
  retry.set_disproving_failure_code(is_duplicate ? "" : disproving_code);
  retry.set_retry_count(retry.retry_count() + 1);
  enable_array_checks(retry.reused_slice_count(), *job.mutable_problem());
  return job;
}

class RunRetry : public std::enable_shared_from_this<RunRetry> {
 public:
  RunRetry(NodeContext& context, RequestSender send_request, pb::ClientRequest::RetryRun request,
           ResponseHandler handler)
      : context_(context),
        send_request_(std::move(send_request)),
        request_(std::move(request)),
        handler_(std::move(handler)) {}

  void start() { read_run(compute_run_id(request_.request_id()), &RunRetry::handle_earlier_retry); }

 private:
  void read_run(const std::string& run_id, void (RunRetry::*handle_run)(pb::ClientResponse)) {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id);
    request.mutable_get_run()->set_include_job(true);
    send_request_(request, std::bind_front(handle_run, shared_from_this()));
  }

  void refuse_request(const Error& error) { send_refusal(make_error_response(error)); }

  // An earlier retry would answer the request, whatever has become of its source since.
  void send_refusal(pb::ClientResponse response) {
    handler_(failed_lookup_ ? *std::move(failed_lookup_) : std::move(response));
  }

  void handle_earlier_retry(pb::ClientResponse response) {
    failed_lookup_.reset();
    if (is_undeniable_id(context_, compute_run_id(request_.request_id()), response))
      failed_lookup_ = response;
    if (response.is_run_deleted()) {
      return refuse_request(make_error(
          ErrorCode::kConflict,
          "the retry of run_id={} with request_id={:?} was deleted; expected a new request ID",
          request_.run_id(), request_.request_id()));
    }
    if (failed_lookup_ || has_error(response, ErrorCode::kNotFound)) {
      const Result<void> checked = check_reserved_id(request_.request_id(), request_.run_id());
      return checked ? read_run(request_.run_id(), &RunRetry::handle_source)
                     : refuse_request(checked.error());
    }
    if (!response.has_run()) return handler_(std::move(response));
    job_ = response.run().job();
    read_run(request_.run_id(), &RunRetry::handle_earlier_source);
  }

  void handle_earlier_source(pb::ClientResponse response) {
    if (!response.has_run() && !has_error(response, ErrorCode::kNotFound))
      return handler_(std::move(response));
    if (!is_retry_of(job_.retry_source(), request_.run_id(),
                     response.has_run() ? compute_source_hash(response.run()) : 0)) {
      return refuse_request(make_error(ErrorCode::kConflict,
                                       "request_id={:?} belongs to run_id={}, which is no retry of "
                                       "{}; expected a new request ID",
                                       request_.request_id(), compute_run_id(request_.request_id()),
                                       request_.run_id()));
    }
    if (response.run().has_ensemble()) *job_.mutable_ensemble() = response.run().ensemble();
    // The earlier request may not have confirmed the references to the job's data sets.
    submit_job();
  }

  void handle_source(pb::ClientResponse response) {
    if (!response.has_run()) return send_refusal(std::move(response));
    const pb::RunStatus& source = response.run();
    if (!is_retryable(source)) {
      return refuse_request(make_error(
          ErrorCode::kConflict, "run_id={} {}; expected a failed or cancelled run", source.run_id(),
          source.state() == pb::RUN_STATE_COMPLETE ? "is complete" : "has not ended"));
    }
    failure_code_ = source.failure().code();
    // The user has retried only the predecessor, which does not release this run.
    is_held_ = source.has_ended_held() && !request_.predecessor_run_id().empty();
    job_ = make_retry_job(source);
    if (request_.is_deadline_infeasible()) job_.set_is_deadline_infeasible(true);
    if (job_.retry_source().reused_slice_count() > 0)
      thinned_slice_count_ = source.thinned_slice_count();
    if (const auto failure = find_version_failure(context_.membership, job_.problem())) {
      return refuse_request(make_error(ErrorCode::kConflict, "run_id={} cannot be retried: {}",
                                       source.run_id(), failure->message()));
    }
    if (const auto adapted =
            adapt_retried_bundle(context_.membership, source.run_id(), *job_.mutable_problem());
        !adapted)
      return refuse_request(adapted.error());
    if (!job_.awaits_predecessor()) return gather_inputs();
    if (!request_.predecessor_run_id().empty())
      job_.set_predecessor_run_id(request_.predecessor_run_id());
    awaited_run_id_ = job_.predecessor_run_id();
    read_run(awaited_run_id_, &RunRetry::handle_predecessor);
  }

  // Follows the predecessor's retries to the first one that can supply a final state.
  void handle_predecessor(pb::ClientResponse response) {
    if (response.has_run() && !retried_run_id_.empty() &&
        !is_retry_of(response.run().retry_source(), retried_run_id_, retried_run_hash_)) {
      return refuse_request(make_error(
          ErrorCode::kConflict,
          "run_id={} continues run {}, but request_id={:?} belongs to another job; retry that run "
          "with another request ID",
          request_.run_id(), retried_run_id_, format_retry_request_id(retried_run_id_)));
    }
    if (response.is_run_deleted() || is_retryable(response.run())) {
      if (response.has_run()) awaited_run_id_ = response.run().run_id();
      retried_run_id_ = job_.predecessor_run_id();
      retried_run_hash_ = response.has_run() ? compute_source_hash(response.run()) : 0;
      job_.set_predecessor_run_id(compute_run_id(format_retry_request_id(retried_run_id_)));
      return read_run(job_.predecessor_run_id(), &RunRetry::handle_predecessor);
    }
    if (response.has_run()) return gather_inputs();
    if (!has_error(response, ErrorCode::kNotFound)) return handler_(std::move(response));
    refuse_request(make_error(ErrorCode::kConflict,
                              "run_id={} continues run {}, which has no final state; retry that "
                              "run first, unless it was deleted",
                              request_.run_id(), awaited_run_id_));
  }

  void gather_inputs() {
    pb::ClientRequest request;
    request.mutable_renew_uploads()->set_searches_cluster(true);
    for (const JobBlob& input : list_job_blobs(job_))
      request.mutable_renew_uploads()->add_digests(input.blob.digest());
    send_request_(request, std::bind_front(&RunRetry::handle_inputs, shared_from_this()));
  }

  void handle_inputs(pb::ClientResponse response) {
    if (response.error_code() != 0) return handler_(std::move(response));
    if (response.missing_digests().empty()) {
      return replace_lost_data_sets(context_, job_,
                                    std::bind_front(&RunRetry::handle_job, shared_from_this()));
    }
    refuse_request(make_error(
        failure_code_ == "input_lost" ? ErrorCode::kConflict : ErrorCode::kUnavailable,
        "no live node has the input sha256={} of run_id={}; if it is lost, submit the job again",
        format_hex(response.missing_digests(0)), request_.run_id()));
  }

  void handle_job(Result<pb::Job> job) {
    if (!job) return refuse_request(job.error());
    job_ = *std::move(job);
    submit_job();
  }

  void submit_job() {
    pb::ClientRequest request;
    request.mutable_submit()->set_request_id(request_.request_id());
    request.mutable_submit()->set_has_default_cpu_class(true);
    request.mutable_submit()->set_is_held(is_held_);
    request.mutable_submit()->set_thinned_slice_count(thinned_slice_count_);
    *request.mutable_submit()->mutable_job() = job_;
    send_request_(request, std::bind_front(&RunRetry::handle_submission, shared_from_this()));
  }

  void handle_submission(pb::ClientResponse response) {
    // A concurrent attempt may have read the source before an update, or with fewer saved slices.
    if (has_error(response, ErrorCode::kConflict) && !std::exchange(has_restarted_, true))
      return start();
    handler_(std::move(response));
  }

  NodeContext& context_;
  RequestSender send_request_;
  pb::ClientRequest::RetryRun request_;
  ResponseHandler handler_;
  std::optional<pb::ClientResponse> failed_lookup_;  // Of an earlier retry, which may exist.
  pb::Job job_;
  std::string failure_code_;
  int thinned_slice_count_ = 0;
  bool is_held_ = false;
  bool has_restarted_ = false;
  std::string awaited_run_id_;  // The latest of the predecessor and its retries.
  std::string retried_run_id_;  // The run whose retry is being read, if any.
  uint64_t retried_run_hash_ = 0;
};

}  // namespace

void enable_array_checks(int reused_slice_count, pb::Problem& problem) {
  if (!problem.model().has_bundle() || problem.model().has_command()) return;
  pb::SchemeParameters& scheme = *problem.mutable_scheme();
  if (reused_slice_count == 0) {
    scheme.clear_first_checked_step_index();
  } else if (!scheme.checks_model_arrays()) {
    scheme.set_first_checked_step_index(get_end_step_index(problem, reused_slice_count - 1));
  }
  scheme.set_checks_model_arrays(true);
}

Result<void> check_reserved_id(const std::string& request_id, const std::string& retried_run_id) {
  const std::string prefix = format_retry_request_id("");
  const size_t run_id_length = compute_run_id(request_id).size();
  if (!request_id.starts_with(prefix) || request_id.size() != prefix.size() + run_id_length ||
      request_id.find_first_not_of("0123456789abcdef", prefix.size()) != std::string::npos ||
      request_id == format_retry_request_id(retried_run_id)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "request_id={:?} is reserved for the retry of that run; expected another ID",
                    request_id);
}

void retry_run(NodeContext& context, RequestSender send_request,
               const pb::ClientRequest::RetryRun& request, ResponseHandler handler) {
  std::make_shared<RunRetry>(context, std::move(send_request), request, std::move(handler))
      ->start();
}

}  // namespace parareal
