#include "worker/model_queries.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/input_parts.h"
#include "common/limits.h"
#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::seconds kEmptyRequestTimeout{30};
constexpr std::chrono::seconds kInitialStateTimeout{30};
constexpr std::chrono::seconds kCompletionTimeout{120};
constexpr std::chrono::seconds kSampleTimeout{30};
// Each worker holds a whole model. The second keeps a model that hangs from blocking other jobs.
constexpr int kMaxConcurrentCompletionCount = 2;
constexpr int kMaxWorkerDeathCount = 3;

enum class QueryEnd { kAnswer, kWorkerDeath, kTimeout };
using QueryHandler = std::function<void(Result<pb::WorkerResponse>, QueryEnd)>;

// The time for which the worker hashes its bundle extends the timeout.
void wait_for_timeout(const std::shared_ptr<asio::steady_timer>& timer, WorkerProcess& worker,
                      std::chrono::seconds timeout) {
  timer->async_wait([weak_timer = std::weak_ptr(timer), worker = worker.shared_from_this(),
                     timeout](boost::system::error_code error) {
    if (error) return;
    const auto timer = weak_timer.lock();
    if (const auto hash_time = worker->take_hash_time(); timer && hash_time.count() > 0) {
      timer->expires_after(hash_time);
      return wait_for_timeout(timer, *worker, timeout);
    }
    worker->terminate(fmt::format("did not answer within {} s", timeout.count()));
  });
}

std::shared_ptr<asio::steady_timer> start_query_timer(const asio::any_io_executor& executor,
                                                      WorkerProcess& worker,
                                                      std::chrono::seconds timeout) {
  auto timer = std::make_shared<asio::steady_timer>(executor, timeout);
  wait_for_timeout(timer, worker, timeout);
  return timer;
}

// Adds the initial state to the model_description of `response`, and ends the worker. A model that
// takes long for it or fails is left to the run, which has its own timeout and reports the failure.
void add_initial_state(const asio::any_io_executor& executor, WorkerProcess& worker,
                       const std::string& path_prefix, const pb::WorkerResponse& response,
                       const QueryHandler& handle_response) {
  const auto timer = start_query_timer(executor, worker, kInitialStateTimeout);
  pb::WorkerRequest request;
  request.mutable_describe_initial_state()->set_path_prefix(path_prefix);
  worker.send_request(request, [=, &worker](const Result<pb::WorkerResponse>& state) {
    pb::WorkerResponse merged_response = response;
    if (state) merged_response.mutable_model_description()->MergeFrom(state->model_description());
    timer->cancel();
    worker.terminate();
    handle_response(std::move(merged_response), QueryEnd::kAnswer);
  });
}

// Sends `requests` to a new worker, and passes its last response to `handle_response` later. Only
// with a `pool` can the worker get the parts of a series.
void query_worker(const asio::any_io_executor& executor, const WorkerCommand& command,
                  std::vector<pb::WorkerRequest> requests, std::chrono::seconds timeout,
                  const QueryHandler& handle_response, WorkerPool* pool = nullptr) {
  const auto started_worker = WorkerProcess::start(executor, command);
  if (!started_worker) {
    return asio::post(
        executor, std::bind_front(handle_response, started_worker.error(), QueryEnd::kWorkerDeath));
  }
  const std::shared_ptr<WorkerProcess>& worker = *started_worker;
  requests.front().set_is_query(true);
  if (pool != nullptr) pool->serve_inputs(worker, requests.front().create_model().problem());
  const auto timer = start_query_timer(executor, *worker, timeout);
  for (size_t index = 0; index + 1 < requests.size(); ++index) {
    worker->send_request(requests[index], [](auto&&) {});
  }
  const std::string path_prefix = requests.back().complete_problem().path_prefix();
  // The worker calls its handlers, so it outlives them.
  worker->send_request(requests.back(), [executor, worker = worker.get(), timer, path_prefix,
                                         handle_response](Result<pb::WorkerResponse> response) {
    const QueryEnd failure = timer->cancel() == 0 ? QueryEnd::kTimeout : QueryEnd::kWorkerDeath;
    // The model refuses a job with kInvalidArgument. Its other failures may be faults of this node.
    const bool has_fault = !response && response.error().code == ErrorCode::kModelFailure;
    const QueryEnd end = worker->is_running() && !has_fault ? QueryEnd::kAnswer : failure;
    // The submission would wait for several copies of a larger state, which the run stores anyway.
    if (response && response->has_model_description() && !has_proved_model(response->problem()) &&
        response->problem().state_size_bytes() <= kMaxBlobSizeBytes &&
        find_initial_state(response->problem()) == nullptr)
      return add_initial_state(executor, *worker, path_prefix, *response, handle_response);
    worker->terminate();
    handle_response(std::move(response), end);
  });
}

Result<CompletedProblem> extract_problem(const Result<pb::WorkerResponse>& response) {
  if (response) {
    const auto& defaults = response->omitted_defaults();
    CompletedProblem completed{response->problem(),
                               response->state_description(),
                               {defaults.begin(), defaults.end()},
                               response->divergence_error()};
    if (response->has_model_description())
      completed.model_description = response->model_description();
    return completed;
  }
  const Error& error = response.error();
  if (error.message.ends_with(kOutOfMemoryDescription))
    return Error{ErrorCode::kResourceExhausted, error.message};
  if (error.code == ErrorCode::kModelFailure || error.code == ErrorCode::kConflict) {
    return Error{ErrorCode::kInvalidArgument, error.message};
  }
  return error;
}

Result<std::vector<BlobHandle>> find_inputs(const BlobStore& store, const pb::Problem& problem) {
  std::vector<BlobHandle> inputs;
  for (const pb::ModelInput& input : problem.model().inputs()) {
    inputs.push_back(store.find(input.blob().digest()));
    if (!inputs.back()) {
      return make_error(ErrorCode::kInvalidArgument, "model.inputs.{} has sha256={}, which {}",
                        input.name(), format_hex(input.blob().digest()), kMissingInputDescription);
    }
    if (inputs.back()->size_bytes != input.blob().size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} has size_bytes={}; expected {} from its shape",
                        input.name(), inputs.back()->size_bytes, input.blob().size_bytes());
    }
  }
  return inputs;
}

}  // namespace

void sample_job(const asio::any_io_executor& executor, const BlobStore& store, WorkerPool& pool,
                const WorkerCommand& command, const pb::Job& job,
                const std::function<void(Result<SolverSample>)>& callback) {
  const Result<std::vector<BlobHandle>> inputs = find_inputs(store, job.problem());
  if (!inputs) return asio::post(executor, std::bind_front(callback, inputs.error()));
  pb::WorkerRequest request;
  request.mutable_sample_solvers();
  // The handler's copy of `inputs` keeps their files.
  query_worker(
      executor, command, {make_creation_request(store, job.problem(), *inputs), request},
      kSampleTimeout,
      [inputs, callback](const Result<pb::WorkerResponse>& response, QueryEnd) {
        if (!response) return callback(response.error());
        callback(
            SolverSample{response->fine_step_s(), response->coarse_work_s(), response->launch_s()});
      },
      &pool);
}

ProblemCompleter::ProblemCompleter(asio::any_io_executor executor, const BlobStore& store,
                                   WorkerCommand command)
    : executor_(std::move(executor)), store_(store), command_(std::move(command)) {}

void ProblemCompleter::complete_problem(const pb::Problem& problem, Callback callback,
                                        const std::string& path_prefix) {
  if (std::ssize(queued_submissions_) >= kMaxStartedRunCount) {
    return callback(make_error(ErrorCode::kUnavailable,
                               "{} jobs are waiting for validation on this node; retry later",
                               queued_submissions_.size()));
  }
  Result<std::vector<BlobHandle>> inputs = find_inputs(store_, problem);
  if (!inputs) return callback(inputs.error());
  queued_submissions_.push_back({problem, *std::move(inputs), std::move(callback), path_prefix});
  start_submissions();
}

void ProblemCompleter::start_submissions() {
  for (; running_count_ < kMaxConcurrentCompletionCount && !queued_submissions_.empty();
       queued_submissions_.pop_front()) {
    ++running_count_;
    start_attempt(queued_submissions_.front());
  }
}

void ProblemCompleter::start_attempt(const Submission& submission) {
  pb::WorkerRequest completion_request;
  completion_request.mutable_complete_problem()->set_path_prefix(submission.path_prefix);
  const auto handle_response = [this, submission](const Result<pb::WorkerResponse>& response,
                                                  QueryEnd end) {
    if (end == QueryEnd::kWorkerDeath) return handle_worker_death(submission, response.error());
    finish_submission(submission, end == QueryEnd::kTimeout
                                      ? Error{ErrorCode::kUnavailable, response.error().message}
                                      : extract_problem(response));
  };
  query_worker(
      executor_, command_,
      {make_creation_request(store_, submission.problem, submission.inputs), completion_request},
      kCompletionTimeout, handle_response);
}

// A worker that does nothing shows whether the job or the node is the cause.
void ProblemCompleter::handle_worker_death(Submission submission, const Error& error) {
  ++submission.worker_death_count;
  pb::WorkerRequest request;
  request.mutable_pay_cost();
  const auto handle_response = [this, submission, error](const Result<pb::WorkerResponse>&,
                                                         QueryEnd end) {
    if (end != QueryEnd::kAnswer) {
      return finish_submission(
          submission,
          make_error(ErrorCode::kUnavailable,
                     "the workers of this node fail also without the job: {}", error.message));
    }
    if (submission.worker_death_count < kMaxWorkerDeathCount) return start_attempt(submission);
    finish_submission(submission, extract_problem(error));
  };
  query_worker(executor_, command_, {request}, kEmptyRequestTimeout, handle_response);
}

void ProblemCompleter::finish_submission(const Submission& submission,
                                         Result<CompletedProblem> problem) {
  --running_count_;
  start_submissions();
  submission.callback(std::move(problem));
}

}  // namespace parareal
