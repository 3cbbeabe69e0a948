#include "worker/model_queries.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/input_parts.h"
#include "common/limits.h"
#include "ocean_heat/ocean_heat.h"
#include "scheme/selection/model_id.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::seconds kIdentificationTimeout{30};
constexpr std::chrono::seconds kCompletionTimeout{120};
constexpr std::chrono::seconds kSampleTimeout{30};
// Each worker holds a whole model. The second keeps a model that hangs from blocking other jobs.
constexpr int kMaxConcurrentCompletionCount = 2;
constexpr int kMaxWorkerDeathCount = 3;
constexpr int kMaxRunningComparisonCountPerModel = 2;
// After this time, the requesting node has given up or repeated its request.
constexpr std::chrono::seconds kMaxComparisonQueueTime{250};

enum class QueryEnd { kAnswer, kWorkerDeath, kTimeout };
using QueryHandler = std::function<void(Result<pb::WorkerResponse>, QueryEnd)>;

std::shared_ptr<asio::steady_timer> start_query_timer(const asio::any_io_executor& executor,
                                                      WorkerProcess& worker,
                                                      std::chrono::seconds timeout) {
  auto timer = std::make_shared<asio::steady_timer>(executor, timeout);
  timer->async_wait([worker = worker.shared_from_this(), timeout](boost::system::error_code error) {
    if (!error) worker->terminate(fmt::format("did not answer within {} s", timeout.count()));
  });
  return timer;
}

// Replaces the fingerprint of `response` if `worker` computes the initial state in time, and ends
// the worker. Only the client may have the state's files.
void add_initial_state_description(WorkerProcess& worker,
                                   const std::shared_ptr<asio::steady_timer>& timer,
                                   const pb::WorkerResponse& response,
                                   const QueryHandler& handle_response) {
  pb::WorkerRequest request;
  request.mutable_describe_initial_state();
  worker.send_request(request, [=, &worker](const Result<pb::WorkerResponse>& description) {
    pb::WorkerResponse merged_response = response;
    if (description) {
      *merged_response.mutable_state_description()->mutable_fingerprint() =
          description->state_description().fingerprint();
    }
    timer->cancel();
    worker.terminate();
    handle_response(std::move(merged_response), QueryEnd::kAnswer);
  });
}

// Sends `requests` to a new worker, and passes its last response to `handle_response` later.
void query_worker(const asio::any_io_executor& executor, const WorkerCommand& command,
                  const std::vector<pb::WorkerRequest>& requests, std::chrono::seconds timeout,
                  const QueryHandler& handle_response) {
  const auto started_worker = WorkerProcess::start(executor, command);
  if (!started_worker) {
    return asio::post(
        executor, std::bind_front(handle_response, started_worker.error(), QueryEnd::kWorkerDeath));
  }
  const std::shared_ptr<WorkerProcess>& worker = *started_worker;
  const auto timer = start_query_timer(executor, *worker, timeout);
  for (size_t index = 0; index + 1 < requests.size(); ++index) {
    worker->send_request(requests[index], [](auto&&) {});
  }
  const bool describes_initial_state = requests.back().complete_problem().describes_initial_state();
  // The worker calls its handlers, so it outlives them.
  worker->send_request(
      requests.back(), [executor, worker = worker.get(), timer, describes_initial_state,
                        handle_response](Result<pb::WorkerResponse> response) {
        const QueryEnd failure = timer->cancel() == 0 ? QueryEnd::kTimeout : QueryEnd::kWorkerDeath;
        // The model refuses a job with kInvalidArgument. Its other failures may be faults of this
        // node.
        const bool has_fault = !response && response.error().code == ErrorCode::kModelFailure;
        const QueryEnd end = worker->is_running() && !has_fault ? QueryEnd::kAnswer : failure;
        if (response && response->has_problem() && !has_proved_model(response->problem())) {
          if (describes_initial_state) {
            return add_initial_state_description(
                *worker, start_query_timer(executor, *worker, kCompletionTimeout), *response,
                handle_response);
          }
        }
        worker->terminate();
        handle_response(std::move(response), end);
      });
}

Result<CompletedProblem> extract_problem(const Result<pb::WorkerResponse>& response) {
  if (response) {
    const auto& defaults = response->omitted_defaults();
    return CompletedProblem{response->problem(),
                            response->state_description(),
                            {defaults.begin(), defaults.end()},
                            response->divergence_error()};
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

void query_model_identity(const asio::any_io_executor& executor, const WorkerCommand& command,
                          const std::string& name,
                          const std::function<void(const Result<ModelIdentity>&)>& callback) {
  pb::WorkerRequest request;
  request.set_identified_model_name(name);
  query_worker(executor, command, {request}, kIdentificationTimeout,
               [callback](const Result<pb::WorkerResponse>& response, QueryEnd) {
                 if (!response) return callback(response.error());
                 const auto& ids = response->model_ids();
                 callback(ModelIdentity{{ids.begin(), ids.end()}, response->has_missing_files()});
               });
}

ModelComparer::ModelComparer(asio::any_io_executor executor, const BlobStore& store,
                             WorkerCommand command)
    : executor_(std::move(executor)), store_(store), command_(std::move(command)) {}

void ModelComparer::compare_files(const pb::Problem& problem,
                                  const pb::ModelFingerprint& fingerprint,
                                  const Callback& callback) {
  // The members of an ensemble differ in their probes, which are not compared.
  pb::WorkerRequest request;
  request.mutable_compare_model()->set_model_name(problem.model().name());
  pb::ModelFingerprint& files = *request.mutable_compare_model()->mutable_fingerprint();
  *files.mutable_programs() = fingerprint.programs();
  *files.mutable_data_files() = fingerprint.data_files();
  files.set_listing_hash(fingerprint.listing_hash());
  enqueue_query({request}, [callback](const Result<pb::WorkerResponse>& response) {
    callback(response ? Result<void>() : response.error());
  });
}

void ModelComparer::enqueue_query(std::vector<pb::WorkerRequest> requests,
                                  ResponseHandler handler) {
  const std::string model_name = requests.back().compare_model().model_name();
  std::string key;
  for (const pb::WorkerRequest& request : requests) key += request.SerializeAsString();
  // A running worker is not shared, since it may have read a file before an update.
  std::deque<Query>& queries = queues_[model_name].queries;
  auto query = std::ranges::find(queries, key, &Query::key);
  if (query == queries.end()) query = queries.insert(query, {std::move(key), std::move(requests)});
  query->handlers.push_back(std::move(handler));
  query->expiry_time = std::chrono::steady_clock::now() + kMaxComparisonQueueTime;
  start_queries(model_name);
}

void ModelComparer::start_queries(const std::string& model_name) {
  Queue& queue = queues_[model_name];
  for (; queue.running_count < kMaxRunningComparisonCountPerModel && !queue.queries.empty();
       queue.queries.pop_front()) {
    Query& query = queue.queries.front();
    if (std::chrono::steady_clock::now() > query.expiry_time) continue;
    ++queue.running_count;
    query_worker(executor_, command_, query.requests, kCompletionTimeout,
                 [this, model_name, handlers = std::move(query.handlers)](
                     const Result<pb::WorkerResponse>& response, QueryEnd end) {
                   --queues_[model_name].running_count;
                   start_queries(model_name);
                   if (end == QueryEnd::kTimeout) return;
                   for (const ResponseHandler& handler : handlers) handler(response);
                 });
  }
}

void sample_job(const asio::any_io_executor& executor, const BlobStore& store,
                const WorkerCommand& command, double cost_scale, const pb::Job& job,
                const std::function<void(Result<SolverSample>)>& callback) {
  const Result<std::vector<BlobHandle>> inputs = find_inputs(store, job.problem());
  if (!inputs) return asio::post(executor, std::bind_front(callback, inputs.error()));
  pb::WorkerRequest request;
  request.mutable_sample_solvers();
  const double charge_s = job.step_cost_us() * 1e-6 * cost_scale;
  // The handler's copy of `inputs` keeps their files.
  query_worker(executor, command, {make_creation_request(store, job.problem(), *inputs), request},
               kSampleTimeout,
               [inputs, charge_s, callback](const Result<pb::WorkerResponse>& response, QueryEnd) {
                 if (!response) return callback(response.error());
                 callback(SolverSample{std::max(response->fine_step_s(), charge_s),
                                       std::max(response->coarse_work_s(), charge_s)});
               });
}

ProblemCompleter::ProblemCompleter(asio::any_io_executor executor, const BlobStore& store,
                                   WorkerCommand command)
    : executor_(std::move(executor)), store_(store), command_(std::move(command)) {}

void ProblemCompleter::complete_problem(const pb::Problem& problem, Callback callback,
                                        bool describes_initial_state) {
  if (std::ssize(queued_submissions_) >= kMaxActiveRunCount) {
    return callback(make_error(ErrorCode::kResourceExhausted,
                               "{} jobs are waiting for validation on this node; retry later",
                               queued_submissions_.size()));
  }
  Result<std::vector<BlobHandle>> inputs = find_inputs(store_, problem);
  if (!inputs) return callback(inputs.error());
  queued_submissions_.push_back(
      {problem, *std::move(inputs), std::move(callback), describes_initial_state});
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
  completion_request.mutable_complete_problem()->set_describes_initial_state(
      submission.describes_initial_state);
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

// A worker that only loads the built-in model shows whether the job or the node is the cause.
void ProblemCompleter::handle_worker_death(Submission submission, const Error& error) {
  ++submission.worker_death_count;
  pb::WorkerRequest request;
  request.set_identified_model_name(ocean_heat::get_model().name);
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
  query_worker(executor_, command_, {request}, kIdentificationTimeout, handle_response);
}

void ProblemCompleter::finish_submission(const Submission& submission,
                                         Result<CompletedProblem> problem) {
  --running_count_;
  start_submissions();
  submission.callback(std::move(problem));
}

}  // namespace parareal
