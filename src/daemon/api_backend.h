// The daemon's implementation of what the HTTP API needs.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <vector>

#include "api/backend.h"
#include "daemon/bundle_resolver.h"
#include "daemon/node_host.h"
#include "worker/file_executors.h"
#include "worker/model_queries.h"

namespace parareal {

struct BackendServices {
  boost::asio::io_context& event_loop;
  FileExecutors file_executors;
  BlobStore& store;
  NodeHost& host;
  ProblemCompleter& problem_completer;
  BundleResolver& bundle_resolver;
  WorkerPool& worker_pool;
  std::function<std::vector<api::Metric>()> collect_metrics;
  std::function<void(const pb::Job&, const api::Callback<SolverSample>&)> sample_job;
  double cost_scale;
};

class ApiBackend final : public api::Backend {
 public:
  explicit ApiBackend(BackendServices services);

  bool is_ready() const override;
  void send_request(const pb::ClientRequest& request,
                    std::function<void(pb::ClientResponse)> callback) override;
  void resolve_bundle(const pb::ModelSpecification& model,
                      api::Callback<pb::ModelBundle> callback) override {
    services_.bundle_resolver.resolve_bundle(model, callback);
  }
  void complete_problem(const pb::Problem& problem,
                        api::Callback<CompletedProblem> callback) override;
  void complete_described_problem(const pb::Problem& problem,
                                  api::Callback<CompletedProblem> callback) override;
  void solve_task(const pb::Job& job, const pb::Task& task,
                  api::Callback<pb::TaskResult> callback) override;
  Result<std::unique_ptr<api::BlobUpload>> create_blob_upload(const Digest& digest,
                                                              int64_t size_bytes,
                                                              int64_t offset_bytes) override;
  int64_t get_received_size_bytes(const Digest& digest) const override;
  void read_blob(const Digest& digest, size_t maximum_size_bytes,
                 api::Callback<api::BlobContent> callback) override;
  void sample_solvers(const pb::Job& job, api::Callback<SolverSample> callback) override;
  double get_cost_scale() const override { return services_.cost_scale; }
  CostSnapshot get_cost_snapshot() const override { return services_.host.get_cost_snapshot(); }
  NodeStatistics get_node_statistics() const override;
  std::vector<api::Metric> get_metrics() const override;
  std::vector<api::TaskSpan> get_task_spans() const override;

 private:
  void finish_task(TaskId task_id, const Result<pb::TaskResult>& result);

  const BackendServices services_;
  TaskId last_task_id_ = 0;
  std::map<TaskId, api::Callback<pb::TaskResult>> task_callbacks_;
  TaskRunner task_runner_;  // For solve_task, of which the Node does not know.
};

}  // namespace parareal
