// What the HTTP API needs from the node that it serves.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/digest.h"
#include "common/result.h"
#include "protocol/client.pb.h"
#include "protocol/node.h"
#include "scheme/problem/completed_problem.h"

namespace parareal::api {

template <typename Value>
using Callback = std::function<void(Result<Value>)>;

// A blob that a client is uploading. Destroying it before `commit` discards the bytes, except that
// a later upload can resume those of a large blob. The API has
// at most one call outstanding, and keeps the upload alive until that call's callback has run.
class BlobUpload {
 public:
  virtual ~BlobUpload() = default;

  // `bytes` stays valid until `callback` runs.
  virtual void append(std::span<const std::byte> bytes, Callback<void> callback) = 0;
  // Adds the blob to the store and calls Node::handle_blob_uploaded. Fails with kInvalidArgument or
  // kDataLoss if the bytes do not have the announced digest.
  virtual void commit(bool is_guaranteed, Callback<void> callback) = 0;
};

// The leading bytes of a blob that has just been verified.
struct BlobContent {
  size_t size_bytes = 0;
  // Fills `bytes` from `offset_bytes` on, also after the blob is removed. Returns false on error,
  // and for bytes that were damaged after the verification. For one thread at a time.
  std::function<bool(size_t offset_bytes, std::span<std::byte> bytes)> read_range;
  mutable size_t next_offset_bytes = 0;

  bool read_next(std::span<std::byte> bytes) const {
    return read_range(std::exchange(next_offset_bytes, next_offset_bytes + bytes.size()), bytes);
  }
};

// A member solves one tile of a task. A collector stands for the whole task, and has no solve slot.
enum class SpanRole { kTask, kMember, kCollector };

// One uninterrupted period in which a task occupied a solve slot.
struct TaskSpan {
  std::string run_id;
  pb::Task task;
  pb::TaskResult result;      // Empty unless the task finished in this span.
  int slot_index = 0;         // Negative for a collector. Spans with equal ones do not overlap.
  int64_t start_time_us = 0;  // Unix time.
  int64_t duration_us = 0;
  std::string outcome;  // "finished", "suspended", "cancelled" or "failed".
  SpanRole role = SpanRole::kTask;
};

// One Prometheus sample. It is a counter if `name` ends in "_total", and otherwise a gauge.
struct Metric {
  std::string name;  // Without the prefix "parareal_".
  std::string help;
  double value = 0;
};

// Every function is called on the event loop and must not block. Every callback must run exactly
// once, on the event loop; it may run before the function returns.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual bool is_ready() const = 0;
  // Passes `request` to Node::handle_client_request.
  virtual void send_request(const pb::ClientRequest& request,
                            std::function<void(pb::ClientResponse)> callback) = 0;
  // Completes model.bundle, or creates it from the registered model of that name. On success it is
  // unpacked, and its blobs are retained like uploads. Fails with kInvalidArgument if this node may
  // not run it, or if no live node has one of its blobs.
  virtual void resolve_bundle(const pb::ModelSpecification& model,
                              Callback<pb::ModelBundle> callback) = 0;
  // Applies resolve_bundle to a plug-in, creates the model in a worker process and applies
  // complete_problem. Fails with kInvalidArgument if the model is unknown or refuses the job, or if
  // an input blob is not in the store. The description's blobs are retained like uploads.
  virtual void complete_problem(const pb::Problem& problem,
                                Callback<CompletedProblem> callback) = 0;
  // As complete_problem, but ocean-heat gets a description too.
  virtual void complete_described_problem(const pb::Problem& problem,
                                          Callback<CompletedProblem> callback) = 0;
  // Runs `task` without a solve slot or artificial cost. Requires its inputs, and those of `job`.
  virtual void solve_task(const pb::Job& job, const pb::Task& task,
                          Callback<pb::TaskResult> callback) = 0;
  // Times the solvers of `job`, whose problem is complete, in a worker process of this node.
  // The sample has no artificial cost.
  virtual void sample_solvers(const pb::Job& job, Callback<SolverSample> callback) = 0;
  // What multiplies the artificial cost on this node.
  virtual double get_cost_scale() const = 0;
  virtual CostSnapshot get_cost_snapshot() const = 0;

  // `size_bytes` is at most kMaxStreamedBlobSizeBytes. Fails with kResourceExhausted if the disk is
  // full. The upload begins at `offset_bytes`, and fails with kConflict if the node has fewer
  // bytes.
  virtual Result<std::unique_ptr<BlobUpload>> create_blob_upload(const Digest& digest,
                                                                 int64_t size_bytes,
                                                                 int64_t offset_bytes) = 0;
  // The leading bytes of the blob that interrupted transfers have left.
  virtual int64_t get_received_size_bytes(const Digest& /*digest*/) const { return 0; }
  // Reads and verifies a blob of the local store, off the event loop. If the blob is missing or
  // corrupt, calls Node::handle_blob_lost and then fails.
  virtual void read_blob(const Digest& digest, size_t maximum_size_bytes,
                         Callback<BlobContent> callback) = 0;

  virtual NodeStatistics get_node_statistics() const = 0;
  // Those of storage, transport and workers.
  virtual std::vector<Metric> get_metrics() const = 0;
  // A bounded history of the most recent spans.
  virtual std::vector<TaskSpan> get_task_spans() const = 0;
};

}  // namespace parareal::api
