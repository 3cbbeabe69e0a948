// An in-memory Backend for tests.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "api/backend.h"
#include "scheme/oracles/test_model.h"

namespace parareal::api {

class FakeBackend final : public Backend {
 public:
  bool is_ready() const override { return has_joined; }

  void send_request(const pb::ClientRequest& request,
                    std::function<void(pb::ClientResponse)> callback) override {
    requests.push_back(request);
    if (defers_requests) return deferred_requests.push_back(std::move(callback));
    callback(answer_request(request));
  }

  void resolve_bundle(const pb::ModelSpecification& /*model*/,
                      Callback<pb::ModelBundle> callback) override {
    callback(Error{ErrorCode::kInvalidArgument, "unknown model"});
  }

  void solve_task(const pb::Job& /*job*/, const pb::Task& /*task*/,
                  Callback<pb::TaskResult> callback) override {
    callback(Error{ErrorCode::kUnavailable, "this backend has no workers"});
  }

  void complete_described_problem(const pb::Problem& problem,
                                  Callback<CompletedProblem> callback) override {
    complete_problem(problem, std::move(callback));
  }

  void complete_problem(const pb::Problem& problem, Callback<CompletedProblem> callback) override {
    if (defers_validations) return deferred_validations.push_back(std::move(callback));
    if (answer_validation) return callback(answer_validation(problem));
    if (problem.model().name() != get_test_model().name) {
      return callback(Error{ErrorCode::kInvalidArgument, "unknown model"});
    }
    callback(CompletedProblem{make_test_problem({.step_count = problem.step_count(),
                                                 .slice_count = problem.slice_count(),
                                                 .tolerance = problem.tolerance()})});
  }

  void sample_solvers(const pb::Job& /*job*/, Callback<SolverSample> callback) override {
    ++sample_count;
    callback(sample);
  }

  double get_cost_scale() const override { return 1; }
  CostSnapshot get_cost_snapshot() const override { return costs; }

  Result<std::unique_ptr<BlobUpload>> create_blob_upload(const Digest& digest,
                                                         int64_t /*size_bytes*/,
                                                         int64_t /*offset_bytes*/) override {
    return std::unique_ptr<BlobUpload>(std::make_unique<Upload>(*this, digest));
  }

  int64_t get_received_size_bytes(const Digest& /*digest*/) const override {
    return received_size_bytes;
  }

  void read_blob(const Digest& digest, size_t maximum_size_bytes,
                 Callback<BlobContent> callback) override {
    if (corrupt_read_count-- > 0) return callback(Error{ErrorCode::kDataLoss, "corrupt blob"});
    const auto content = std::as_bytes(std::span(blobs.at(digest)));
    callback(BlobContent{std::min(content.size(), maximum_size_bytes),
                         [content](size_t offset_bytes, std::span<std::byte> bytes) {
                           std::ranges::copy(content.subspan(offset_bytes, bytes.size()),
                                             bytes.begin());
                           return true;
                         }});
  }

  NodeStatistics get_node_statistics() const override { return {.live_member_count = 2}; }
  std::vector<Metric> get_metrics() const override { return {{"fsyncs_total", "Fsyncs.", 7}}; }
  std::vector<TaskSpan> get_task_spans() const override { return {}; }

  bool has_joined = true;
  Result<SolverSample> sample = SolverSample{1, 1};
  int sample_count = 0;
  CostSnapshot costs;
  bool defers_requests = false;
  bool defers_validations = false;
  int corrupt_read_count = 0;
  int64_t received_size_bytes = 0;
  std::function<pb::ClientResponse(const pb::ClientRequest&)> answer_request =
      [](const pb::ClientRequest&) { return pb::ClientResponse(); };
  std::function<Result<CompletedProblem>(const pb::Problem&)> answer_validation;
  std::vector<pb::ClientRequest> requests;
  std::vector<std::function<void(pb::ClientResponse)>> deferred_requests;
  std::vector<Callback<CompletedProblem>> deferred_validations;
  std::map<Digest, std::string> blobs;

 private:
  class Upload final : public BlobUpload {
   public:
    Upload(FakeBackend& backend, Digest digest) : backend_(backend), digest_(std::move(digest)) {}

    void append(std::span<const std::byte> bytes, Callback<void> callback) override {
      content_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      callback({});
    }

    void commit(bool /*is_guaranteed*/, Callback<void> callback) override {
      if (compute_digest(content_) != digest_) {
        return callback(Error{ErrorCode::kDataLoss, "digest mismatch"});
      }
      backend_.blobs[digest_] = std::move(content_);
      callback({});
    }

   private:
    FakeBackend& backend_;
    Digest digest_;
    std::string content_;
  };
};

}  // namespace parareal::api
