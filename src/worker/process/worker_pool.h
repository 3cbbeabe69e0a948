// Keeps workers between tasks, so that a model is created once for many of them.
#pragma once

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "protocol/job.pb.h"
#include "storage/blob_store.h"
#include "worker/process/worker_process.h"

namespace parareal {

struct WorkerPoolOptions {
  WorkerCommand command{};
  // Past either limit, the least recently used idle workers exit. The memory limit counts busy
  // workers too, and never ends the last idle one.
  size_t max_idle_count = 12;
  int64_t max_resident_size_bytes = int64_t{512} << 20;
  std::chrono::milliseconds idle_timeout{std::chrono::minutes(2)};
  std::string cpu_class{};
  // Of the idle workers that are still creating their models. They use processors without a slot.
  int max_preparing_count = 2;
};

struct WorkerPoolStatistics {
  int64_t process_count = 0;
  int64_t started_process_total = 0;
  int64_t peak_resident_size_bytes = 0;  // Of all workers together.
};

// Pins the problem's input blobs, except the later parts of split inputs, for which a worker asks
// when it needs them. A missing one is reported to the store as lost.
Result<std::vector<BlobHandle>> find_problem_inputs(const BlobStore& store,
                                                    const pb::Problem& problem);

// Use it on `executor` only.
class WorkerPool {
 public:
  WorkerPool(const boost::asio::any_io_executor& executor, const BlobStore& store,
             WorkerPoolOptions options);

  // Starts a worker for `job` unless an idle one exists, which then counts as just used. A busy
  // one does not suffice: the next task may preempt it.
  void prepare_worker(const pb::Job& job);
  bool is_at_preparation_limit() const {
    return std::ranges::count_if(entries_, [](const Entry& entry) {
             return entry.idle_since_time && entry.worker->is_running() &&
                    entry.worker->is_creating_model();
           }) >= options_.max_preparing_count;
  }
  // Returns a worker, for the caller alone, whose model is or will be created from the problem of
  // `job`. It gets `first_request`, if there is one, before a new model is created; the response is
  // ignored.
  Result<std::shared_ptr<WorkerProcess>> acquire_worker(
      const pb::Job& job, const pb::WorkerRequest* first_request = nullptr,
      bool needs_new_worker = false);
  // Needed only for a worker that is still running.
  void release_worker(const std::shared_ptr<WorkerProcess>& worker);
  // After a failure whose cause may affect them too, such as the kill of their child processes.
  void end_idle_workers(const pb::Problem& problem);
  // They keep their bundles from being evicted.
  void end_all_idle_workers() {
    for (const Entry& entry : entries_) {
      if (entry.idle_since_time) entry.worker->terminate();
    }
  }
  // Ends only those that are still creating their model.
  void cancel_preparations(const pb::Problem& problem);

  using InputFetcher = std::function<void(const Digest& problem_digest, const pb::InputDemand&)>;
  // `fetch_input` gets each demand of a worker, and an awaited part that the store lacks again once
  // per heartbeat interval.
  void set_input_fetcher(InputFetcher fetch_input) { fetch_input_ = std::move(fetch_input); }
  // Answers the demands of `worker`, which need not be in the pool.
  void serve_inputs(const std::shared_ptr<WorkerProcess>& worker, const pb::Problem& problem);
  // Resumes the workers that wait for `blob`.
  void provide_input(const BlobHandle& blob);

  WorkerPoolStatistics get_statistics() const;
  const WorkerCommand& get_command() const { return options_.command; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Entry {
    Digest reuse_key;
    std::shared_ptr<WorkerProcess> worker;
    bool is_member;  // Members have another nice value than other workers.
    std::optional<Clock::time_point> idle_since_time{};  // Absent while acquired.
  };

  void request_input(const Digest& problem_digest, const pb::InputDemand& demand);
  void evict_workers();

  const BlobStore& store_;
  const WorkerPoolOptions options_;
  boost::asio::steady_timer idle_timer_;
  std::list<Entry> entries_;  // The idle ones are ordered from least to most recently used.
  std::vector<std::weak_ptr<WorkerProcess>> served_workers_;
  InputFetcher fetch_input_ = [](const Digest&, const pb::InputDemand&) {};
  WorkerPoolStatistics statistics_;
};

}  // namespace parareal
