// Questions about models, each answered by a worker of its own.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/cost_model.h"
#include "protocol/job.pb.h"
#include "scheme/problem/completed_problem.h"
#include "storage/blob_store.h"
#include "worker/loader/model_loader.h"
#include "worker/process/worker_process.h"

namespace parareal {

// Passes the model's identity, or the reason why it does not load, to `callback` later.
void query_model_identity(const boost::asio::any_io_executor& executor,
                          const WorkerCommand& command, const std::string& name,
                          const std::function<void(const Result<ModelIdentity>&)>& callback);

// Compares this node's files with other nodes' fingerprints, few of a model at a time. Equal
// comparisons that are queued share a worker. Use it on `executor` only.
class ModelComparer {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  ModelComparer(boost::asio::any_io_executor executor, const BlobStore& store,
                WorkerCommand command);

  // Passes the result of compare_source_files to `callback` later, but nothing after a timeout. If
  // the model directory has other paths or caches than the validating node's, it also creates the
  // model and applies compare_inputs, or passes an error that ends with kMissingInputDescription.
  void compare_files(const pb::Problem& problem, const pb::ModelFingerprint& fingerprint,
                     const Callback& callback);

 private:
  using ResponseHandler = std::function<void(const Result<pb::WorkerResponse>&)>;
  struct Query {
    std::string key;  // The serialized requests.
    std::vector<pb::WorkerRequest> requests;
    std::vector<ResponseHandler> handlers{};
    std::chrono::steady_clock::time_point expiry_time{};
  };
  struct Queue {
    std::deque<Query> queries;
    int running_count = 0;
  };

  void enqueue_query(std::vector<pb::WorkerRequest> requests, ResponseHandler handler);
  void start_queries(const std::string& model_name);

  const boost::asio::any_io_executor executor_;
  const BlobStore& store_;
  const WorkerCommand command_;
  std::map<std::string, Queue> queues_;  // By model name.
};

// Times the solvers of `job`, whose problem is complete, as this node's tasks would take them:
// with the artificial cost at `cost_scale`. `callback` runs later, on `executor`.
void sample_job(const boost::asio::any_io_executor& executor, const BlobStore& store,
                const WorkerCommand& command, double cost_scale, const pb::Job& job,
                const std::function<void(Result<SolverSample>)>& callback);

// Applies complete_problem to submitted problems, few at a time. Use it on `executor` only.
class ProblemCompleter {
 public:
  using Callback = std::function<void(Result<CompletedProblem>)>;

  ProblemCompleter(boost::asio::any_io_executor executor, const BlobStore& store,
                   WorkerCommand command);

  // Fails with kInvalidArgument if an input is not in the store, or if the model is unknown,
  // refuses the job or crashes repeatedly. Fails with kUnavailable if the worker hangs, or if one
  // without the job dies too. `callback` may run before the function returns.
  // `describes_initial_state` is as in api::Backend.
  void complete_problem(const pb::Problem& problem, Callback callback,
                        bool describes_initial_state = false);
  const WorkerCommand& get_command() const { return command_; }

 private:
  struct Submission {
    pb::Problem problem;
    std::vector<BlobHandle> inputs;
    Callback callback;
    bool describes_initial_state;
    int worker_death_count = 0;
  };

  void start_submissions();
  void start_attempt(const Submission& submission);
  void handle_worker_death(Submission submission, const Error& error);
  void finish_submission(const Submission& submission, Result<CompletedProblem> problem);

  const boost::asio::any_io_executor executor_;
  const BlobStore& store_;
  const WorkerCommand command_;
  std::deque<Submission> queued_submissions_;
  int running_count_ = 0;
};

}  // namespace parareal
