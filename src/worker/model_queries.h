// Questions about models, each answered by a worker of its own.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "storage/blob_store.h"
#include "worker/worker_process.h"

namespace parareal {

// Maps each name of list_model_names to its get_model_id, or to the reason why it does not
// load. Blocks.
std::map<std::string, Result<std::string>> identify_models(const WorkerCommand& command);

// Applies complete_problem to submitted problems, few at a time. Use it on `executor` only.
class ProblemCompleter {
 public:
  using Callback = std::function<void(Result<pb::Problem>)>;

  ProblemCompleter(boost::asio::any_io_executor executor, const BlobStore& store,
                   WorkerCommand command);

  // Fails with kInvalidArgument if an input is not in the store, or if the model is unknown,
  // refuses the job, crashes or hangs. `callback` may run before the function returns.
  void complete_problem(const pb::Problem& problem, Callback callback);

 private:
  struct Submission {
    pb::Problem problem;
    std::vector<BlobHandle> inputs;
    Callback callback;
  };

  void start_submissions();

  const boost::asio::any_io_executor executor_;
  const BlobStore& store_;
  const WorkerCommand command_;
  std::deque<Submission> queued_submissions_;
  int running_count_ = 0;
};

}  // namespace parareal
