// Questions about models, each answered by a worker of its own.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "common/cost_model.h"
#include "protocol/job.pb.h"
#include "scheme/problem/completed_problem.h"
#include "storage/blob_store.h"
#include "worker/process/worker_pool.h"
#include "worker/process/worker_process.h"

namespace parareal {

// Times the solvers of `job`, whose problem is complete, without its artificial cost.
// `callback` runs later, on `executor`.
void sample_job(const boost::asio::any_io_executor& executor, const BlobStore& store,
                WorkerPool& pool, const WorkerCommand& command, const pb::Job& job,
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
  // The caller then applies commit_description_files to `path_prefix`, which a plug-in requires.
  void complete_problem(const pb::Problem& problem, Callback callback,
                        const std::string& path_prefix = "");
  const WorkerCommand& get_command() const { return command_; }

 private:
  struct Submission {
    pb::Problem problem;
    std::vector<BlobHandle> inputs;
    Callback callback;
    std::string path_prefix;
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
